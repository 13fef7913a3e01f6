# Blender's add-on

**Topic:** Clients and operations. **Question:** How does Blender render on the farm? **Answer:** A plain render engine exports each frame as USD, and runs `ferry submit`. **Key number:** -

**Decision.** `hosts/blender/ferry_render.py` has no importer of its own. It gives only the camera and the frame as a shot.
**Date:** 2027-01-10. **Status:** in use, and tried only with no window.

Blender can load a Hydra delegate, but it has its own USD in its own namespace, and its wheel has no headers. So [the delegate](hydra-delegate.md) could not be built for it.
A final frame should also be an ordinary job, which outlasts a crash of Blender, and the delegate's jobs are transient.

The settings of a scene cannot name a program, a farm or an option, since a `.blend` file may be a stranger's.

## Which shader nodes are exported

Each output of each shader node of Blender 4.5.0 was exported alone, with its inputs linked, and the MaterialX was read. Then 131 squares, each with one node and one choice of its setting, were rendered by Cycles and by Ferry.

| What the exporter does | Examples |
|---|---|
| It drops the node, and says so only in its log. | Voronoi, Brick, Magic, Sky, Toon and hair BSDFs |
| It writes a constant. | Color Ramp, Attribute, Color Attribute, Light Path, Ambient Occlusion, Displacement, most outputs of Geometry |
| It passes an input on. | Curves, Fresnel, Layer Weight, Bevel |
| It writes something else. | Noise, Tangent, generated coordinates as uv, every blend of colours as Mix, HSL as HSV, every projection of an image as flat, seven operations of Math and Vector Math |

So the log could not serve, and neither could a list of types alone. The add-on lists the types that are kept, and the outputs and choices of those that are not.
Checker, Gradient and Wave were like Cycles on uv, but are refused, since the exporter gives them uv where Cycles has generated coordinates. Vector Rotate differed about X and Y, so only Z is let through.
Settings other than a node's main choice [were rendered later](bugs/blender-add-on-drops-secondary-settings.md), with the BSDFs, Bump and Normal Map.

## Wrong guesses

The tests compare each kind of view with Cycles, and that showed the first two.

- The exporter was taken to play the animation. It writes the values that were last set, so the first frame of a render had an object where its last key had left it. The add-on now sets the frame first.
- An engine's `resolution_x` was taken to be that of the region. It is that of the whole frame.
- The exporter leaves out an orthographic camera, and one that is disabled in renders. So the camera goes in the shot.
- The exporter was taken to skip a muted node. It writes the node as if it were active, so the add-on links around it during the export.

## What is left

- Ray visibility, holdouts and light links are refused, though a shot can say all three. They need the name that the exporter gives each object.
- Each frame exports the whole scene to a new file, so no [memo](usd-memos.md) spares its translation, and an animation's frames are sent one at a time.
