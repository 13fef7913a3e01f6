# A value and its course, and what lasts from frame to frame

**Topic:** Finding hits. **Question:** Who decides a camera's or a light's motion? **Answer:** Whoever sets its place. **Key number:** -

**Decision.** The motion of a camera or a light is worked out from its stills. What a sequence must keep is recorded in each frame's scene, as a roster.
**Date:** 2027-01-09. **Status:** in use.

**The problem.** A shot's values were for one frame, and their motion was kept apart, so every way to set a value had its own way to leave a wrong motion.
And each frame was a scene that knew nothing of the others, so the fog's top, the layers and the known names changed with whatever came and went.

The choices were made by argument, and only the last of each table was built.

| For motion | Why not |
|---|---|
| Drop a light's `motion` when any of its pose is set | A light that is only turned must go on flying, and one with `look_at` turns as it flies. |
| A rule for each key | There are eight types of light, and keys depend on one another. |
| Lay the change over the scene's light at each time, and take the motion from the results (`shading/shot/courses.h`) | A light is one affine body, so a mesh light's keys cannot bend it within a shutter, nor can a disk's `axis` turn apart from it. |

| For what lasts | Why not |
|---|---|
| Take it from the first frame of the command | A queue that sends one frame a task would still flicker. |
| Read a second frame when a shot has fog | A baked frame would differ from its stage. |
| Take the fog's top from the still set alone | A character on a bare floor would have no fog. |
| Accept any name under a hidden prim | It gives no groups and no materials, and lets slips through. |
| Each importer lists all that is animated, shown or not, with its box at the start (`import/roster.h`) | Hidden payloads are opened, and an animated mesh is read at the start too. |

The lights of a point instancer, and of nested instances, are listed as one. So any id under it is accepted, and their group keeps its layer though a shot moves each light out of it.
