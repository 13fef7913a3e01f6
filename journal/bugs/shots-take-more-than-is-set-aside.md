# Large shots took more memory than was set aside

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Warm workers of 256 MB reached 257 MB with 8,300 moving lights, and 273 MB while they made replicas with 4K cut-outs. None was killed.

**Found by.** An independent tester of workers.

**Cause.** `frame_bytes` counted the parser's memory, but not the `Shot` that it builds beside that. A loaded job counted neither keys nor lists. A replica kept all its downloads until it had copied them all.

**Fix.** Both count `MemoryBudget::shot_bytes`. Workers grew by 52 MB for 60,000 points, 77 MB for 4,000 lights of 64 keys and 79 MB for 150,000 `objects`, and the parser's terms are fitted to those figures. A replica frees each large download once it is copied.

**Test.** `protocol.MemoryBudget.CountsTheKeysAndListsThatAShotKeeps`. The replica has none.

**Cost.** Such shots need larger workers. A replica still has its largest blob twice for a moment.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).
