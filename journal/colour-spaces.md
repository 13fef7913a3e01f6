# Colour spaces and OpenColorIO

**Topic:** Clients and operations. **Question:** What is rendered in which space? **Answer:** Colours are baked in Rec. 709, and converted as they are shaded. OpenColorIO acts on the client. **Key number:** -

**Decision:** scenes and shots stay in linear Rec. 709. A shot that asks for ACEScg has each colour converted as it is shaded. OpenColorIO
transforms the finished image on the client, in the Python of its wheel. **Date:** 2027-01-05. **Status:** in use.

## The problem

Ferry wrote only Rec. 709, and showed it only through its own tone curve. Studios composite in ACEScg, and judge a frame through their
show's OpenColorIO config. A harbor of 1.5 TB must not be baked again for either.

## Where to convert

| Option | For | Against |
|---|---|---|
| Convert the finished image | Nothing in the kernel changes | It is not a render in ACEScg. In a box of albedo (0.8, 0.3, 0.05) that emits (0.1, 1, 2), the red of the closed form is 0.89 this way, and 1.22 in ACEScg. |
| Bake in ACEScg | No work while shading | A scene for each space, and 8-bit textures would lose precision |
| **Convert while shading** | One bake, and the same bits on any farm | A few multiplications a hit, in shots that ask |

A colour is converted after its texture has been applied, because the conversion of a product is not the product of the conversions. An emitter's
texture is read later than its radiance, so `ColorConversion::tint` corrects for that; otherwise light sampling and BSDF sampling would see two different
lights. Lights are converted where their radiance is used, and not where they are built, so that a new kind of light needs no code for it.

The tests work the matrix out again from the chromaticities, and check a furnace, a tinted pane and every kind of light against it.

## How to reach OpenColorIO

Debian's library is version 2.1, and refuses the configs of version 2.2 and later that studios now use. The wheel has version 2.6, but no headers,
and the library has only a C++ interface. Declaring that by hand would tie Ferry to one build's layout. Baking the transform into a lookup table would lose
precision, and would still need Python once. So the client starts the wheel's Python, and shares the pixels with it through a file in memory.

A config may call a space anything, so the chromaticities of a converted EXR are found by what the transform does to four colours. The variable
`OCIO` alone changes nothing: it is set for every program in a studio, and would make plain PNGs depend on an optional part.

PNGs are checked against `ocioconvert`, to within the rounding of their eight bits.
