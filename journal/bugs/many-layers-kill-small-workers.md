# A frame with 64 path layers killed small workers

**Status:** fixed. **Kind:** crash. **Reproductions:** `worker/many_layers_kill_small_workers`.

**How it showed.** It was accepted on workers of 48 MB, and the kernel killed two of three.

**Found by.** An independent tester of workers.

**Cause.** Such a tile's sums take 4.2 MB. A keeper always had two to four units, a home as many pieces of up to a tile each, and each tracer another tile. No budget had a term for them.

**Fix.** A piece has at most 512 KB of sums, and a tracer has sums only for the pixels that it has light for. A keeper opens a job's second unit only if it has the bytes. What is left is one unit and the copies of its states, and `MemoryBudget::film_bytes` sets eight tiles aside for those, less what ordinary tiles take. So the caches make room, and the leader refuses the frame below 112 MB. Workers of just that cap peaked at 72 MB.

**Test.** `worker.LargeTiles`.

**Cost.** Frames with over 32 sums in a pixel have smaller pieces in their first passes. The eight tiles are a count of the worst case, so some frames are refused that would have fitted. Such a frame that is unfinished at an upgrade waits, and says so, until the workers have more memory (`worker/upgrade_strands_layered_frames`, on workers of 48 MB). To run it uncounted could kill them.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).
