# Details that the manual leaves out

**Topic:** Importing and baking. **Question:** Which rules of the importers and the web page does a user not need? **Answer:** Inner thresholds, and corner cases that a message explains. They are kept here. **Key number:** None: it is a record

**Decision:** the pages on importing, materials and the web page say what a user must know to get a picture, and leave out the rules below.
**Date:** 2027-01-10. **Status:** done. The rules describe the code at 43927790, and are not kept up to date.

These pages had grown by a sentence for each corner case that a test found. They stayed short only because words were dropped from
the sentences, so a newcomer had to guess what "it" and "that" stood for.

Naming each subject makes a sentence longer. A page that had little to cut, such as the one on USD lights, therefore did not shrink.
Only the removal of whole passages made a page shorter. A passage was removed if it told how something works inside, if the program's
own message explains the case, or if another page has the same fact. Nobody has measured whether a reader now finds an answer sooner.

## The rules

### From [usd.md](../docs/usd.md)

- In the choice of a default camera, a camera that is in a payload and is never drawn comes after the others. A camera in an
  instance counts only if there is none outside instances. A camera under a point instancer never counts.
- A collection's pattern such as `//{defined}/*` is an error, because USD's library crashes on it. `//*{defined}/*` works.
- A stage of some hundreds of prims, or of eight payloads, is read by one process for each core, as far as `--memory` allows. The
  scene does not depend on the number of processes. Payloads are also unloaded when many are idle.
- A nest that is over 262,144 units wide is divided into narrower nests. If that would add over 16 million instances, the nest is
  refused as `geometry`, and with `--allow` it is placed in floats. Glowing instances are flattened rarest first.
- A plane and a cube number their points as Hydra does. A posed mesh's own normals turn with its surface, or by its shapes'
  `normalOffsets`. A rig need not have `SkelBindingAPI` applied.
- An `over` whose prim is simply gone is no error, nor is an `over` at the root or under a choice of variants.
- A grouping prim of an unknown type may not have a transform for its children, since USD would not apply it. Coarse spheres of a
  `Points` prim have at least 8 segments.
- A light's own controls are all checked, even those that are meant for shapes. A control on the render settings that is a default
  for objects, such as `karma:object:vblur`, is checked against the whole stage.
- The keys of a prim's transform and of the camera stay within a few ten-thousandths of the distance moved. A prim with a moving
  transform becomes an instance. Each deforming face has the triangles that it needs when it is about at its largest.
- `velocities` and `accelerations` may be primvars. Samples are matched by `ids` with a closed shutter too. A light may grow from
  a size of zero. `motion:blurScale` also works within an instance.
- `fov_axis` is horizontal if the frame has the aperture's shape. An orthographic view keeps its height.
- The spheres of a `Points` prim become coarser if over 128 points have over 16 different uvs, or different widths under a
  displacement, and cannot be instances.

### From [importing.md](../docs/importing.md)

- A bake checks for room before it writes any texture, any mesh of a PLY file, or a large mesh of a glTF file. Other meshes go to
  the disk as they are read.
- A bake uses about eight threads with a `--memory` of 40 MB, and 32 from 100 MB.
- The origin moves if the scene lies several times its own size from zero, even if a few triangles lie near zero. A scene is wide
  if a mesh is under 128 steps of a float across, if a sixteenth of its triangles are under sixteen steps long, or if a dozen are
  about to vanish. `ferry info` counts an instance for each far place of a wide scene.
- A PLY file of `double` or `int` is held relative to a point in its own middle. So is the result of skinning, subdivision,
  displacement or a curve's width, in pbrt and in USD.
- A refusal counts prims, a pbrt file's lines, or a glTF file's objects, up to a million. Each kind lists its first twelve
  reasons, with eight places for each.
- In `--allow`, a name has a colon or an inner capital. Any other word that is not a kind is an error.
- A push reads each image once. It reads an image or a PLY file again only if the file has changed, or shares a cell with a file
  that has. It reads a glTF file's meshes again if the file or any of its buffers has changed. A file that was only touched or
  moved is read again, but is not sent.
- The order of meshes and triangles in a file makes no difference, and exact copies of a triangle or an instance count as one. A
  task of baking takes its memory from the frame's replicas.
- A unit is translated again if one of the stage's own layers says something new about its prims, their ancestors, or the
  materials, classes and collections that it uses. It is also translated again if a file that it refers to has changed, or if it
  varies with time and the frame is another.
- Also translated at every push are units with a prim that only other frames show, with a camera in an instance, or with more than
  4 MB of instances, of glowing meshes, or of meshes whose materials read primvars other than uv.
- Images, and then meshes, are sorted by falling size (texels, or bytes) and then by name, and are dealt to the readers in turn.
  Every reader reads the images' headers, and any mesh that is small and in glTF, is written in a pbrt file, glows, or is
  displaced, skinned or morphed. The first reader sends those meshes.
- With `--copies`, each file is taken from the copy of the reader whose share it is, and is read again if that copy changes in any
  way.
- Many pbrt spheres with one material are instances of one sphere. `edgelength` is kept down to a 1,024th of an edge. A texture or
  a material that no shape uses is not read.
- A text PLY file need not end its last line. If its last number could be the start of a longer one, the file is read with a
  warning, since it cannot be told from a file that was cut there.
- In glTF, a value of the wrong type is refused, and so is `null` anywhere but in a `name`.
- A glTF skin or morph takes 5, 9 or 17 poses, as its motion needs. As in USD, a far plane that hides nothing of the scene is left
  out of the shot.
- Blender's other lighting modes do not multiply by 683. Ferry tells them by the last digits of the numbers, and leaves those
  numbers as they are, with another warning. The keys of an intensity, which Blender converts in another way, are corrected too.
- A glTF file's emitters light the scene if they would have a radiance of 0.05 when spread over its bounding box, or if the file
  has a camera and an untextured emitter that is brighter than 1 at some frame. Emitters that come and go count at their
  brightest, for which the file is read at up to four more frames.
- A glTF node's scale changes the thickness of its glass, and the node's GPU instances share one tint.

### From [usd-lights.md](../docs/usd-lights.md)

- A stretched sphere has 224 triangles, and a stretched disk has 32. Past the limit, lights that are stretched by under 6% become
  round. If that is not enough, the rest have 20 and 2 triangles.

### From [networks.md](../docs/networks.md)

- A program is a list of steps on single numbers, with no branch and no loop, in Ferry's own arithmetic. It runs for up to eight
  hits at once. If one lookup gives the coordinates of another, and the pages are on other workers, the hit is parked once for
  each such link.
- The nodes that MaterialX does not define by a graph are checked against MaterialX's GLSL, in
  `tests/system/usd/test_usd_node_reference.py`.
- Few triangles of a displacement by a program are off by more than a thousandth of the prim's size.

### From [material.md](../docs/material.md)

- A cut-out is stored with each region that uses it, and takes next to nothing where it is even. A cut-out of more than about 1 MB
  is read from the worker's own disk in pages, which share the cache of texture pages, and it counts among the scene's textures.
  Only a replica holds it whole.
- Unless its image is black and white, a cut-out with a threshold keeps a byte a texel along its edges, and is read in pages
  whatever its size.
- The rarer parameters, the arithmetic of textures and the second uv set are stored only in the regions that use them.
- A walk is isotropic after 12 steps, and takes longer steps after 128, each time in an equivalent medium. A mean free path is at
  least a thousandth of the longest channel's, and 128 times the rounding error of the position. A walk that goes round the edge
  of an open mesh comes out where it went in.
- A shadow ray stops short of its light by the distance within which surfaces coincide, and by a millionth of its own length.

### From [curves.md](../docs/curves.md)

- A segment turns by about a sixth of its whole curve's turn, or a quarter if it has over two keys, within 5 to 15 degrees. Its
  width and coordinates differ from the true ones by about a fiftieth. All keys are cut alike.

### From [volumes.md](../docs/volumes.md)

- Velocities where the other fields hold nothing do not count toward the fastest motion. A staggered grid has its values on its
  voxels' faces.
- Inputs that are multiples of one field share that field's storage.

### From [tessellation.md](../docs/tessellation.md)

- A Catmull-Clark cage with a face of more than 128 points is first subdivided once. That face's middle is held at its limit,
  which is right to about a thousandth of the face's width. A point that a face names twice counts once.
- Where only two faces meet at a point inside the surface, one of the faces is first cut in two there, because Debian's OpenSubdiv
  can crash on such a point.

### From [hosts.md](../docs/hosts.md)

- The add-on refuses Blender's Bump node because the exporter changes its depth.

### From [web.md](../docs/web.md)

- While the pointer is on the queue, its rows keep their places, and new jobs are added below. A click takes effect even if the
  user goes on to another view, and the browser asks before it closes a tab with a request under way.
- If tiles or a download cannot be had for now, the page says why, and asks again when the farm tells it to. After `--supersede`,
  each old tile is shown until the new tile has come.
- The page does not repeat unanswered clicks at a new leader, because it moves by its address, and no address may change a job.
- The page asks for the job's counts once a second. In a Cryptomatte it also fetches the whole tile under the pointer. It lists
  the workers every 2 s, and less often on a farm of over 100 workers unless the job's state changes. A thumbnail costs as much as
  one look at its frame, so the queue fetches thumbnails one at a time, and only for the rows in sight. Workers are asked about
  regions only while someone has that map open.
- A tile's keeper develops and reduces the tile (`src/render/proof.h`), off its loop. The gateway only passes the result on. For a
  download, the gateway develops one row of tiles at a time, off its loop too, and the page joins the rows. All the rows in hand
  may have 42 MB of pixels. A larger row, as in a 4K frame with every layer, comes in several parts, and is read once for each
  part.

### From [light-cache.md](../docs/light-cache.md)

- With a cache, a path casts about half as many rays in the kitchen, and a third as many in `market`.

### From [usd-materials.md](../docs/usd-materials.md)

- By the specifications, `coat_affect_color` acts on metal too, OpenPBR's thin-walled subsurface does not square its colour, and a
  coat does not change how far glass bends light. MaterialX's graphs differ in each.
