# While a standby is cut off from the workers, `verify` takes 12 s, and every fetch of an image took longer

**Status:** open. **Kind:** slowness. **Reproductions:** its steps.

**How it showed.** Packets between the standby coordinator and three workers were dropped, and clients still reached both coordinators. `ferry wait -o` of a finished frame of 16 x 16 pixels then took 16 to 18 s, each time.
So did `submit -o`, and `verify` took 14 s. A client that knew only the leader took 0.1 s. Every image was exact. 98a71f27 takes as long.

**Found by.** [The history checker](../history-checker.md), whose last sweep crawled under such a cut.

**Cause.** `GatewayPicker` prefers a standby, and its probe only opens connections to it. The standby's `ImageApi` tries the tile's keepers for rounds of 0.4, 3, 3 and 10 s before it gives up, and only then does the client ask the leader.
The client then shuns that standby, but the next command is another process, and begins again.

**Fix.** In part. A gateway that is cut off from a tile's keepers now says so after one short try. At 36a40bc0, `wait -o` took 0.5 to 2.7 s and `submit -o` 0.7 s.

**What is left.** `verify` still took 12 s, since its downloads of blobs wait in the same way. To avoid that, stop the coordinator that `ferry doctor farm` names.

**Test.** `test_partial_cuts.Ports.test_a_gateway_that_is_cut_off_from_the_keepers_says_so_without_waiting_for_them` holds the part that is fixed. Only a time would show the rest.

**Attempts to break it.** The figures after the fix are those of the tester who found it.
