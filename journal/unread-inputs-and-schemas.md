# Refusing unread inputs and schemas

**Topic:** Importing and baking. **Question:** How are a shader's unread inputs and a prim's unknown schemas found? **Answer:** A network records what its readers ask for, and a test has a verdict on each of USD's schemas. **Key number:** 1,877 of 2,357 public files render with no `--allow`, against 1,845

**Decision:** each input of a shader is read, harmless, idle or refused, and so is each schema. **Date:** 2027-01-10. **Status:** adopted.

## The problem

[What is not read is refused](unread-controls.md), but that held only for controls and for `.mtlx` files. A shader in a USD layer [lost any input](bugs/shader-inputs-pass-unread.md)
that Ferry did not read. A new pin of USD brought [levels of detail](bugs/every-level-of-detail-is-drawn.md) and [back plates](bugs/applied-schemas-are-dropped.md), and nothing noticed.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How an input is known to be read | `Shader.source`, through which every reader goes, records its name | A list of names for each node, which would drift from the readers. |
| How an input is known to have nothing to act on | The reader calls `pass_over` where it takes the short way, as for a mix of weight zero | Passing every input that MaterialX declares. That would have hidden `retroreflective` and the others that the sweep found. Reading every input, which would refuse the nodes that feed an absent layer. |
| An input that no renderer reads, such as `basecolor` | Refused | Passed over, as other renderers do. Its author meant something by it, and `--allow` takes its name. |
| A host's applied schemas | Houdini's are refused unless they are listed. Any other is judged by the words of its name. | Refusing all that USD does not know. Pipelines apply their own to every asset. |
| Heuristics of levels of detail | None, with a warning. The schema then asks for the default level. | Choosing by distance. A scene is baked for any camera, and each copy of a prototype could need another level. |
| A back plate | Refused | A textured card at the focus. It would need the plate's alpha, depth and grading, and would have to follow a shot's own camera. |
| A shape that no ray sees | It is read as before, and its refusals are warnings | Leaving it out, since a shot may show it. |

A sweep built 2,312 materials from MaterialX's standard nodes, with all inputs at zero, at one, at other values, connected, and with missing images. It left inputs of 18 kinds of node unread.
Those of seven kinds had been dropped from pictures. The others were short ways that lacked a `pass_over`, or inputs that MaterialX itself does not use.

**Wrong guesses.** Older tests gave each surface the inputs of both models, and had to tell them apart. Another older test showed that the colour of Blender's Transparent shader had been dropped.
Houdini's barn doors were first refused by their schema, though Ferry reads them.

## Public files

Every USD layer, `.mtlx` material, glTF file and pbrt file of nine repositories that 98a71f27 could render, with or without `--allow`, was rendered by 41faba15 at 16x12 with one sample.
The counts include [the changes to controls](switches-and-idle-controls.md), the reading of render settings, nested glass and cube maps. They say whether a file renders, and no pictures were compared.

| From | Tried | No `--allow`, at 98a71f27 | At 41faba15 | Gained | Newly refused |
|---|---|---|---|---|---|
| usd-wg/assets | 296 | 290 | 290 | 0 | 0 |
| arnold-usd | 683 | 475 | 503 | 30 | 2 |
| OpenUSD | 401 | 321 | 321 | 1 | 1 |
| MaterialX | 118 | 87 | 88 | 1 | 0 |
| maya-usd | 339 | 301 | 304 | 3 | 0 |
| hdMoonray | 92 | 20 | 20 | 0 | 0 |
| glTF-Asset-Generator | 217 | 183 | 183 | 0 | 0 |
| glTF-Blender-IO | 68 | 59 | 59 | 0 | 0 |
| houdini-pbrt-v4 | 143 | 109 | 109 | 0 | 0 |
| **All** | **2,357** | **1,845** | **1,877** | **35** | **3** |

Each of the 480 refused files renders with `--allow all`, and the 34 files that 98a71f27 could not render at all still end with an error.
Of the 1,926 USD and `.mtlx` files, 1,523 render with no `--allow`, against 1,491 at 98a71f27 and 1,501 before render settings were read.
A later commit, b68468ee, refuses more controls. It was given 1,584 of the 1,877 files, among them all those of arnold-usd, hdMoonray, OpenUSD and maya-usd, and refused none.
Two layers of one crowd passed that run's limit of 90 s on a loaded machine. Tried again, the crowd took 33 s of CPU at each of the three commits.

The three that are newly refused had wrong pictures. OpenUSD's has back plates. arnold-usd's test 1427.3 gives one key to an instancer that Ferry blurred, and its test 0151 asks Arnold for pixels of 4 to 3.
The first count also refused three files for inputs. Two state colour spaces in a form that is now read, and one declares a node's outputs as inputs.

## Cost

`ferry info` of 8,000 meshes of one triangle on one thread, in seconds of CPU, in turn, on a machine with a load of about 54. The second stage has four of Arnold's controls on each mesh.
The runs differ too much to show a cost, though each shape now notes what it is.

| Stage | 98a71f27 | Now |
|---|---|---|
| No controls | 5.0, 5.8, 6.6 | 5.8, 5.8, 6.6 |
| Arnold's | 7.5, 7.2, 8.4 | 7.9, 8.4, 7.3 |
