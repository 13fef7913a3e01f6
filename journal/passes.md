# Passes, half floats and overscan

**Topic:** Clients and operations. **Question:** How is light divided into diffuse and specular, with no extra rays? **Answer:** Each ray carries the share that the first surface gave it. **Key number:** The passes add up to the beauty exactly

**Decision:** each ray carries the share of its light that is diffuse, as the first surface decided it. Half floats and overscan are
part of the shot, and are applied where tiles are developed. **Date:** 2027-01-05. **Status:** in use.

## The problem

A lighting artist who tried Ferry listed what a compositor would miss: diffuse, specular and position passes, half floats, overscan, and a
sky that is not in the colours where alpha is zero. The options below were weighed by argument, and only the chosen ones were built.

## Dividing light among passes

A shadow ray ends on any worker and goes straight to the film, so it must know its pass itself.

- **One bit for the lobe that was drawn** is the smallest record. But Ferry weighs all rough lobes together, and one shadow ray serves them
  all. Choosing a pass at random would put coloured noise in both passes, which would cancel only in their sum.
- **A ray for each lobe** would change the beauty's bits, and would need more credit.
- **A share for each channel** (chosen) is the diffuse lobe's value over the whole BSDF's, in the direction that the ray took. It costs up to
  six bytes on the wire, and none in a shot without passes.

The share has 16 bits and is stored as its square root. Under a highlight 200 times as bright as the diffuse light, eight linear bits would leave
a hole in the diffuse pass; the test of that case finds it within 3%.

The film keeps integer sums of the diffuse light and of the rest of the scattered light. The emission pass is what those leave of the beauty, so it
needs no sums, and the three add up exactly. With 16 light groups a pixel now has up to 68 sums, and a result's record counts them in six
bits. Its largest count therefore stands for all of them, which keeps every other record as it was.

The passes are checked against closed forms: Fresnel's 4% under a uniform sky, and the peak of a GGX highlight.

## Half floats

The client could have converted the image as it wrote it. But it appends tiles that their keepers have already compressed, and never looks
inside them ([exr-output](exr-output.md)). So the keepers round, the transfer shrinks, and `ferry diff` and `ferry verify` still compare exact
bits. A half overflows at 65,504, and a sun in a mirror is brighter, so values are limited to that and never become infinite.

## Overscan

Pixels are unsigned everywhere, on the wire too. So inside Ferry they are counted from the corner of the overscan, and only the camera, the
sampler and the EXR's header know where the frame starts. The sampler is given the frame's own coordinates, so that adding overscan to a shot changes
no bit of the pixels that it had. A crop switches the overscan off, so that its numbers always mean the same pixels.
