# A camera's course within its shutter

**Topic:** Shading and lights. **Question:** How does a camera follow its course within the shutter? **Answer:** By keys where a straight line is furthest from it. **Key number:** 31 keys at most

**Decision.** A shot's `motion` may have up to 31 keys on the way, with straight lines between them. The importer picks them.
**Date:** 2027-01-08. **Status:** in use.

**The problem.** A stage's camera was read only as its shutter opened and closed. One that went out and came back was sharp and 16 pixels from its
place, a zoom was ignored, and a turn followed its chord. A shot file's `shutter` did nothing to a stage's camera, which is what a user of Blender tries first.

## The course

The choice was made by argument, and only the last was built.

| Option | Why not |
|---|---|
| Quaternions in the shot, at the stage's own samples | An orbit under a turning parent still follows its chord, and a turn of 360 degrees between two samples is none. Shots with the earlier `motion` would need a second mechanism to keep their bits. |
| A fixed number of keys | A steady dolly pays for them in every job's record, and a sample between two of them is cut off. |
| Keys where the straight line is furthest from USD's own value | A job's record holds 32 KB, so their number is limited. |

The importer asks USD for the camera at its samples and at 129 even times, and adds the worst one until each value is within a thousandth of its own range.
USD goes straight from one sampled matrix to the next, which brought a camera on an arm 40% nearer in the middle of a turn of 106 degrees, so such a matrix is turned by quaternions first.
A steady move has no key, and its shot and bits are as they were. The view of a still camera is computed once, with its shift folded into the frame's middle.

## A shot file's shutter

| Option | Why not |
|---|---|
| Store a whole frame of the camera's course in the scene | It would serve baked scenes too. But whether other prims move in that shutter must be known as well, or a tracked subject is smeared in silence, and so every animated mesh would be read twice in every import. |
| Pass the shutter to the importer | A baked scene has only the shutter that it was read with. It records that as `source_shutter`, and another is an error. |

## What else moves

The camera may be the stage's last prim, in a payload, so the shutter is not known during the walk. Prims that may move are noted, and are read again only if the shutter is open.
Samples are compared, and not the values at the shutter's ends: USD's interpolation between two equal samples may change the last bit, and a prim may go out and come back.
