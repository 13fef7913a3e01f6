# A worker that joined in mid-frame spread tiles over pairs that were not neighbours

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/joining_worker_spreads_copies`.

**How it showed.** One worker joined 19. Then 29 of 192 tiles were only on 27 pairs that never were neighbours on the ring.

**Found by.** An independent tester of the coordinators, on the real programs.

**Cause.** `FilmLedger::deal` gave a tile a new first keeper and kept its second. Any worker with an old state was preferred to a partner, too.

**Fix.** The other keepers stay only if they are the new one's neighbours, and an old state makes no stranger a keeper of a tile that is being traced. A tile that was moving when its job was cancelled
keeps its spare copies if deleting them would leave it with strangers.

**Test.** `FilmLedger.TilesThatMoveForANewcomerStayOnNeighbours`.

**Cost.** A tile that moves is often fetched by two workers and not one.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).
