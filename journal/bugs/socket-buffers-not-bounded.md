# The kernel's socket buffers have no bound in total

**Status:** open. **Kind:** crash. **Reproductions:** C2 of `known/ledger.md`.

**How it showed.** It has not been reproduced. The largest of 1,000 workers of 96 MB once had 103 MB resident.

**Cause.** Each link's buffers are sized for 128 links each way, and a worker may have more. Its reserve for TLS is for 400 links.

**Fix.** Nothing was changed. A stalled link is closed after 4 s, idle links beyond 100 are closed, and incoming links and their
unfinished messages have limits, so it takes hundreds of peers that stall at once. What is left to try is to count `SIOCOUTQ` over
the stalled links, and to break the oldest above `MemoryBudget::sockets`.

**Test.** None. It needs hundreds of stalled peers and a cgroup that counts sockets.

**Cost.** None.

**Attempts to break it.** None yet.
