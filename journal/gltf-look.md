# Making a glTF file's first render look right

**Topic:** Importing and baking. **Question:** How does a glTF file look right at once? **Answer:** It gets default lights, and its units pass unchanged. **Key number:** Within 0.001 of Cycles' mean on one sample scene

**Decision.** A glTF file with no lights gets default ones, and its units pass through unchanged.
**Date:** 2027-01-04. **Status:** in use.

## Default lights

The first rule gave a uniform sky and a small sun to a file in which nothing emits (22458ae). ToyCar
came out as two headlights in the dark, and the metal spheres, with nothing to reflect, looked like
plastic. Since 9876652 emission counts as lighting only if it is bright enough to see by, and the
default is a dim backdrop with three broad lights. They are plain distant lights and no image, so a
shot can edit them. The threshold of 0.05 is a judgement, not a measurement.

## Units

The specification says candelas, lux and nits, and nothing of exposure. LightsPunctualLamp has lights
of 1.5 to 180, and would be nearly black divided by 683. Blender's start-up scene exports its lamp as
54,351, and would be white if it were not. An automatic exposure would suit both, but then doubling a
light would not double the picture. So numbers pass unchanged, but for Blender's own factor in
Blender's own files. That scene with a floor then has a mean of 0.180, and 0.196 in Cycles 3.4.

## Against Cycles

Under a white sky and from the same camera, 640 x 400 x 64, at 9876652. Means of red, green and blue:

| | Ferry | Cycles 3.4 |
|---|---|---|
| LightsPunctualLamp (8% of the frame) | 0.933, 0.928, 0.925 | 0.933, 0.928, 0.924 |
| ToyCar | 0.457, 0.458, 0.434 | 0.506, 0.450, 0.426 |

The car looked the same, and its cloth far too dark. The cloth is red by its sheen alone, which had
been folded into the base colour's factor, where the dark texture multiplied it away. Since 0a9fc3f it
is added to the texels. The bright rims of velvet need a sheen lobe, which the material lacks.

## Vertex colours

Baked vertices have no colour, and scans and low-polygon models have no other. A mesh without
textures has its UVs to spare, so each triangle points at one texel of a palette of 64 levels a
channel. That needs nothing from the kernel, and costs the mesh its shared vertices.
