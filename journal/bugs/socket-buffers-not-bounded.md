# The kernel's socket buffers have no bound in total

**Status:** open. **Kind:** crash. **Reproductions:** C2 of `known/ledger.md`.

**How it showed.** No worker has been seen to die of it. In a test, a node with 8 MB for sockets held more than that in the kernel,
both when 500 peers stopped reading, and when its own loop stood still while 500 peers wrote to it.

**Cause.** Each link's buffers are sized for 128 links each way, and a worker may have more. Its reserve for TLS is for 400 links.

**Fix.** The sending half is fixed. `SendQueues` holds all outgoing links together to half of the budget, plus 8 KB each, so that
stalled links cannot stop the others.

The receiving half is open. It takes a small worker whose loop stands still while hundreds of peers write to it; a worker of 16 GB has
room for thousands of links. What is left to try is a smaller `SO_RCVBUF` for links beyond the 128th. The kernel would then drop
packets that it had offered room for, so that needs measuring on a large farm. The reserve for TLS is still an estimate.

**Test.** `net.SocketBuffers.StalledPeersTakeOnlySoMuchOfASendersMemoryAndStopNoOtherLink`, which was seen to fail without the fix, and
`ANodeWhoseLoopIsStalledHoldsOnlySoMuchOfWhatItIsSent`, which is expected to fail.

**Cost.** While more than 128 links are full at once, the others are slower, until the stalled ones are broken after 4 s.

**Attempts to break it.** None yet.
