# Looking at the layer `motion` killed workers and coordinators

**Status:** fixed. **Kind:** crash. **Reproductions:** `pages/motion_layer_kills_nodes`.

**How it showed.** One pick on the farm's page killed every worker with SIGSEGV. When nothing died, a proof's third value was stray memory.

**Found by.** An independent tester of the web pages.

**Cause.** `PreviewEncoder::means` read three channels of every layer, and `motion` has two.

**Fix.** A channel that a layer lacks is zero.

**Test.** `protocol.Proofs` asks `develop_states`, with which keepers and the store's readers both answer, for every layer at every step. CI runs it under the address sanitizer.

**Cost.** None.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).
