# Kinds of primitive

**Topic:** Finding hits. **Question:** How is a kind of primitive added? **Answer:** Traversal and the bake are written for a list of kinds, with one `accept()`. **Key number:** Under 1% more instructions, and 1.3% with a second kind

**Decision.** Traversal and the bake are written once, for a list of kinds that is closed at compile time. A region has a tree for each
kind. `Hit` has a kind, and one `accept()` serves both traversals. **Date:** 2027-01-08. **Status:** in use, with triangles as the one kind.

## The problem

A curve would have touched about 40 files. The baker named triangles and instances in its piles, tasks, digests and chunks. Ties, filters,
cut-outs and sheets were decided twice, and the steps of a leaf's test were written twice. `Hit::site` had three magic values.

## Options

| Choice | Instead of | Why |
|---|---|---|
| A list of types | Virtual calls | A leaf's steps are inlined, and interleaved for 64 rays. With one kind every dispatch folds away |
| A tree for each kind | One tree with mixed leaves | A kind adds its own sections, and released regions are read as they are. The merged tree joins the roots with one node |
| New kinds come in a `Mesh` | A method of `SceneSink` for each | That has five implementations, which now pass them on unchanged |
| The survey sees three points for any primitive | A generic survey | Origins, anchors and prototypes' bounds need only a size and a box |
| `accept()` gives a verdict | It fills in the hit | The merged tree would hash the shape of every filtered hit, which it needs only for a tie |

Only the chosen column was built.

## Figures

Instructions under Valgrind, on one thread, against 45427521. The harbor has 20 MB, and the forest is that of
[stored-formats.md](stored-formats.md). Nothing was timed: the machine was shared.

| | Change |
|---|---|
| `waterfront` without the merged tree: the whole frame, and `RayCaster::cast` | +0.4%, +0.6% |
| `waterfront` and the forest with it, before the fix of the stride below | +0.3%, +0.6% |
| Baking the forest; generating the harbor | +0.06%; +0.4% |

Both bakes gave the scene ids that they gave before. 36 random scenes gave the bits of 289be607, in two sizes of region and with both traversals.

The aim was fewer lines, and it was missed: traversal and shading gained 184, and the bake 201.

## The trial

ed4227a6 adds an exact sphere, in 13 files and 219 lines, one of the files an importer. It leaves out the last step of CONTRIBUTING.md's
example, and the checks of its input. With a sphere on every third triangle, 15 random scenes kept their bits across regions, threads and both
traversals, and 6 on farms, pushed as folders and as sources. One sphere covered 0.19642 of a frame, for pi / 16 = 0.19635, and gave 0.49994 in a furnace
at an albedo of a half.

A scene without spheres kept its id, and took 1.3% more instructions to render with either traversal. That is the price of asking each leaf for
its kind. It leaves little of a budget of 2%, so the first real second kind should skip the question for a tree or a scene that has one kind.

## Wrong guesses

The first version cost `RayCaster::cast` 2.1%, and the shared test of leaves was suspected. Keeping it out of line changed nothing. Counts for each
instruction showed one more in nearly every loop: a slot had grown from 23 cache lines to 24, which gcc multiplies by in two instructions. That stride
would also have put the 64 slots in an eighth of the cache's sets. An assertion now keeps it odd.
