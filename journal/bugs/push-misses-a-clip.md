# A push missed a value clip that was written or edited

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `specs/push_misses_a_newly_written_value_clip`, `specs/push_misses_an_edited_clip_under_clip_sets`.

**How it showed.** After a simulation wrote the next file of a template, a push of the frame before it still had no motion blur. And an edit of an asset's clip did not show if the shot listed `clipSets` on that prim.

**Found by.** An independent tester, who compared Ferry with USD's specifications.

**Cause.** A key had only those of a template's files that existed. And the translator applied the composed `clipSets` to all of a prim's sets, where USD applies each list within its own layer stack.

**Fix.** `composition/clips.py` composes the sets as USD does, and notes every name of a template, whether it has a file or not. The search for missing clips uses the same sets, and so no longer passes over an asset's.

**Test.** `system.usd_stale_memos.BetweenPushes`, seen to fail without the fix.

**Cost.** Under a studio's resolver, a unit with a template of clips gets no memo, as before. A template on the search path now gets one.

**Attempts to break it.** An independent tester found that a listed clip of a far later time stopped a sequence when a simulation wrote it (`fixes1/later_clip_stops_a_sequence`). Only the clips next to a frame now count
as read or as missing. `system.one_version.OneCommand` was seen to fail without that.
