# Render layers that are defined once

**Topic:** Importing and baking. **Question:** How do a stage's render passes share one reading, one lighting and one command? **Answer:** Each pass is a shot of one scene, and a sequence of its own. **Key number:** 12 readings of the stage for 36 files

**Decision.** The translator gives a shot for each `--pass`, with the pass's collections as items of `objects` and changes to its lights. Shot files are laid over that in turn. Nothing in the protocol or the formats knows of passes.
**Date:** 2027-01-10. **Status:** in use.

## The problem

In a lighting department's trial, a `RenderPass` could not be chosen, and each layer was a copy of the whole lighting with two lines of holdouts. Three layers of 12 frames read the stage 36 times.

## Where a pass lives

These were judged by reading the code, and only the last was built.

| Option | Why it lost |
|---|---|
| Every pass of a stage becomes a shot, with no option | A slip in a pass that nobody renders would refuse the stage, and every stage with passes would get a new scene. |
| A scene for each pass, with one body | Each frame would push three indexes, and take three of the farm's places for scenes. |
| `prune` leaves prims out of the walk | It would spare their baking, but such a pass could share no reading, and no worker's memory. |
| **A shot for each pass that is asked for** | |

With one scene for several passes, a file's hallmark would have changed with the list of passes, and with any other pass's collection. It now hashes the [scene's body](host-scenes.md), and not its id.
The header of a file that is kept may therefore name another scene than the latest, with the same pixels.

A reading depends on the purposes, the colour space and the shutter, so passes that differ in those are refused together. Vectors are the exception: if one pass has them, all are read with them, which changes no pixel.

A collection is evaluated by the code of light links, and gives whole names, which work in a scene of any size. One that starts from the whole stage becomes `*` with exceptions, and so also has a shot's fog.
The stage's own rules come after the pass's. Those only ever hide, so the two compose with no merging.

Hydra applies `matte` to geometry alone. Ferry also hides a matted light from the camera, since otherwise every layer of "all but the character" would have the sky, and the layers would not add up.

## One sequence, or one for each pass

One record for all passes would have needed a second dimension in the reels, the strip, the page and the API. The client instead sends an ordinary sequence for each, in step, so that a frame is read once.
The cost is three numbers to watch. A frame's scene is freed when its last pass has been written.

## Several shot files

Merging the files' JSON first was not built. Keys, the checksums of prints and each file's own folder would all have needed rules for merging. The files are laid in turn, by the code that lays one.
The one thing that a later file must tell an earlier one is the shutter, or the earlier file's keys would give no blur. So the stack has one shutter, and one answer to whether there are vectors.

## What a path means

"A path means what is under it" cannot be the whole rule. A mesh may have a mesh under it, and an instance has parts, and stored shots and jobs name those one by one. So a name means what is under it only if it matches nothing itself.
Every such name used to be refused, so no stored shot changes.

A scene lists 8,192 names. Past the end of a full list Ferry cannot tell a group from an object, and takes the name to be whole. Listing groups would be a change of format.

## What is left

- Several products of one pass are one file.
- A pruned prim is still read and baked.
- `ferry live` and the API take one text. Over the API, the pass is the `base`, and that text is the shared lighting.
- `blockers` in a change to a light still replaces the light's list, since `ferry live` saves and merges that list whole.
