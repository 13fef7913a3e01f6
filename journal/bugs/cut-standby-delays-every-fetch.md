# While a standby is cut off from the workers, every fetch of an image takes a quarter of a minute

**Status:** open. **Kind:** slowness. **Reproductions:** its steps.

**How it showed.** Packets between the standby coordinator and three workers were dropped, and clients still reached both coordinators. `ferry wait -o` of a finished frame of 16 x 16 pixels then took 16 to 18 s, each time.
So did `submit -o`, and `verify` took 14 s. A client that knew only the leader took 0.1 s. Every image was exact. 98a71f27 takes as long.

**Found by.** [The history checker](../history-checker.md), whose last sweep crawled under such a cut.

**Cause.** `GatewayPicker` prefers a standby, and its probe only opens connections to it. The standby's `ImageApi` tries the tile's keepers for rounds of 0.4, 3, 3 and 10 s before it gives up, and only then does the client ask the leader.
The client then shuns that standby, but the next command is another process, and begins again.

**Fix.** None yet. The farm already knows, since `ferry doctor farm` names the coordinator that gets no answer from the workers. Such a gateway could refuse at once, or fail the probe. Meanwhile, stop that coordinator.

**Test.** None, since only a time would show it. `tools/history/trial.py --lasting partial-cut:leader` can draw such a cut.

**Attempts to break it.** None.
