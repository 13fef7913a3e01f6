# One way to lay a shot over a scene

**Topic:** Importing and baking. **Question:** How does a shot mean the same through every door? **Answer:** One class lays it over the scene, and lights have lasting ids. **Key number:** -

**Decision.** `ShotText::lay_over` alone turns a shot's text and a scene into a job's shot. The commands, `ferry live` and the coordinator call it, and Python sends its changes as they are.
A light goes by its name, or else by an `id`.
**Date:** 2027-01-09. **Status:** in use.

**The problem.** Each door had a part of the logic: Python a merge of its own, the commands the check of the shutter, and `ferry live` neither. Lights were known by their places in lists that differ
from frame to frame. Twenty bugs came of those two things.

The choices were made by argument, and only the last of each table was built.

| Where Python's changes are laid | Why not |
|---|---|
| In Python, more carefully | It is still a second merge, and the raw API has none. |
| By running `ferry` | Only `save` needs the program now. |
| At the coordinator | It must read the scene's index first. A complete shot, as the commands send, is known by a scan of its text, and takes the old path. |

| What tells lights of one name apart | Why not |
|---|---|
| Their order | It changes when one is off. |
| A new name for each | Stored shots change all of them by the name that they share. |
| An `id` | It makes a light 32 bytes larger. It is taken out of a job's shot. |

An importer gives the id where a light may move: the way through USD's instances, with a point instancer's `ids`, or glTF's node. Any other twin gets a hash of its type and place when a file asks for one, so
scenes that are baked already need no new bake. If such a light is moved in its source, the shot is refused, and never changes another.

**What cannot be mended.** A print of an earlier release has no checksums of its `objects` and `materials`, and one of 289be607 has none at all. Nothing tells those from lists and cameras that are meant
to hold, so they keep the meaning that they had. The twins of such a print go by their order in the scene.
