# A cancel of one pass cancelled the others, and a bad path of a later pass was found late

**Status:** fixed. **Kind:** lost work. **Reproductions:** `cancelling_one_pass_cancels_the_others` and `link_in_second_pass_is_found_late`.

**How it showed.** To cancel one pass while the command was still sending cancelled every pass. A link in the second pass's path exited 2 only after the first pass had begun.

**Found by.** A tester of the operator's tools.

**Cause.** The command took the end of one sequence for a refused frame. The farm looked at a pass's paths only when its first frame came.

**Fix.** The command leaves out a pass that has ended, sends the others, and then exits 1. Before it sends anything, it asks the farm about the later passes' paths and first frames, with `only_checks`.

**Test.** `system.usd_passes.OnAFarm.test_a_bad_path_of_any_pass_stops_all_and_a_cancel_stops_only_its_own`, which fails without the fix.

**Cost.** One more request for each pass but the first.

## Attempts to break it

An independent tester cancelled the middle pass, and then the last, of three while the command was sending, and killed the leader. The other passes ended, and the command exited 1.
