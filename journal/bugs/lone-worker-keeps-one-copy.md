# A farm that is down to one worker finishes jobs on one copy

**Status:** not a bug. **Kind:** lost data. **Reproductions:** D5 of the ledger.

**How it showed.** On a farm of two, a job is done after one worker has crashed, with its tiles on the other's disk alone.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** An acknowledged job must complete after any single crash, and there is then no second disk. So no farm can both finish
it and keep two copies.

**Fix.** None is possible, and nothing is lost by it. The scene and the shot were on both disks before the job was acknowledged,
and the counts are in etcd. If the lone disk is lost too, the other worker traces the tiles again to the same bits when it
returns. Nothing new is acknowledged meanwhile, and a repeated push or submit warns of the one copy.

**Test.** `test_copies.LoneWorker` loses both workers in that order. It passes at 50a9a74 too.

**Cost.** None.

**Attempts to break it.** An independent review agrees, by reading and by running the test: to wait for a second disk would break
the first promise, and the one copy is of tiles that can be traced again.
