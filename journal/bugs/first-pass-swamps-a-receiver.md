# A first pass's senders could swamp a busy receiver

**Status:** fixed. **Kind:** slowness.

**How it showed.** `BatchRouter.NorDoTheirFirstPasses`: 63 idle senders gave one busy worker 31,500 messages a second on a mesh, and 2,745 on the grid.

**Cause.** An urgent batch ignores the spacing that its receiver asks for, and its sender divided its 1,600 a second among only the links that it was using.

**Fix.** It divides them among all its neighbours, so a receiver gets at most about that many too. Before urgent batches the test's limit was 500 in every pass. It is now 2,000 in the first.
