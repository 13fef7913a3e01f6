# While a standby was cut off from the workers, `verify` and every fetch of an image took over 10 s

**Status:** fixed. **Kind:** slowness. **Reproductions:** its tests.

**How it showed.** Packets between the standby coordinator and three workers were dropped, and clients still reached both coordinators. `ferry wait -o` of a finished frame of 16 x 16 pixels then took 16 to 18 s, each time.
So did `submit -o`, and `verify` took 14 s. A client that knew only the leader took 0.1 s. Every image was exact. 98a71f27 takes as long.

**Found by.** [The history checker](../history-checker.md), whose last sweep crawled under such a cut.

**Cause.** `GatewayPicker` prefers a standby, and its probe only opens connections to it. The standby's `ImageApi` tries the tile's keepers for rounds of 0.4, 3, 3 and 10 s before it gives up, and only then does the client ask the leader.
The client then shuns that standby, but the next command is another process, and begins again.

**Fix.** A gateway that is cut off from a tile's keepers says so after one short try. At 36a40bc0, `wait -o` took 0.5 to 2.7 s and `submit -o` 0.7 s.
`verify` still waited, for its downloads of blobs. So a gateway that is cut off from all of a blob's holders now says so at once, and the client asks another.
With the standby cut off from three workers, `verify` then took 0.63, 0.54 and 0.95 s, against 15.6, 15.7 and 16.1 s.

A gateway that was cut off from only one holder still asked that one first for half of the blobs, and waited 5 s each time: `verify` took 90 s for 1
(`core/verify_waits_for_one_cut_off_worker`, by a later tester). It now asks silent holders last.

**Test.** `coordinator.GatewayTest.AHolderOfABlobThatIsKnownToBeSilentIsAskedLast`, `test_partial_cuts.Ports.test_a_gateway_that_is_cut_off_from_the_keepers_says_so_without_waiting_for_them`, and `test_a_gateway_that_is_cut_off_from_the_holders_of_a_blob_says_so_without_waiting_for_them` beside it.
The second cuts both gateways off. Without the fix it failed after 820 s, for which `ferry info --patience 1` had tried again.

**Attempts to break it.** The figures for images are those of the tester who found it. Those for `verify` are the author's. A gateway needs some seconds to notice a cut, and commands are slow until then.
Another tester cut the standby off from three workers, on a busy machine (one run each). The first `wait -o` took 17 s. After that it took 0.1 s, and `verify` took 1.0 s, as with no cut.
With the standby cut off from two workers and the leader's gateway from the third, `wait -o` took 1.7 s, but `verify` took 27 s. Every flat and deep image was exact. Another tester cut one worker of four off from the gateways: `verify` took 1.1 s, against 0.7 s with no cut.
