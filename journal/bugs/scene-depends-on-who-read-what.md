# A scene's id depended on the number of cores, and on which units had memos

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/copied_group_of_instances_pushes_otherwise_than_it_bakes`.

**How it showed.** A group of instances was copied by an internal reference. After the copy was moved, `submit` and `render` gave different pixels.

**Found by.** An independent tester's blind edits. The repository's own [blind edits](../memos-of-what-was-read.md#blind-edits) then found the other three causes.

**Cause.** Each was a result that depended on what a process had read before.

1. A prototype's identity was made from the first of its instances that the process met, and counted nodes that USD's own key for instances leaves out.
2. `--variant` writes its choice when a payload is loaded. An instance that copied a prim of that payload had the choice only in a process that had loaded it.
3. A hidden prim was added to the roster without the payloads above it, or those that it [borrows from](prim-lacks-its-opinions-in-another-payload.md), if an assistant had walked down to it.
4. Some tests of whether a prim varies were skipped until anything on the stage had varied, though they looked at subsets, fields and parts that the unit had not noted.

**Fix.** In the same order:

1. The identity has only what USD's key has, in its order (`composition/identity.py`).
2. The prims that an instance copies are loaded before it is, and a choice that names a prim is made as the stage opens.
3. `composition/hidden.py` loads those payloads.
4. The unit looks at those prims itself, so the short cut no longer changes an answer.

**Test.** `system.usd_stale_memos.BetweenPushes` and `Cores`, and `system.usd_blind_edits`. Each cause has a case that was seen to fail without the fix.

**Cost.** An instance with several arcs gives its scene another id than before, and other noise where a surface is partly opaque.

**Attempts to break it.** An independent tester found that a class which inherits a class within a payload gave other ids and pixels on 1, 2 and 4 threads. That is fixed.
