# A thousand workers' trial writes kept a shared disk so slow that the leader lost etcd

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `tools/check_stand_in.py --size 1GB --shot market --neighbours 4`, on a machine of 32 cores.

**How it showed.** With no fault, etcd's syncs took 1 to 3 s for minutes, and the leader resigned twice. `status` exited 75 twice. The frame ended, and was exact.

**Found by.** Runs of the stand-in, on hundreds of real workers.

**Cause.** A worker tries its disk with a small write every 4 s, and again at once if the disk is slow. So once the shared disk was slow, each of 1,000 workers nearly always had a write in its
queue, and etcd's waited behind them. About a thousand threads were blocked on the disk, while it wrote a tenth of what it can.

**Fix.** On a farm of more than 40 workers, a worker rests after each trial write. From 200 workers on, it rests for four times as long as the write took, and for 16 s at most.
The command then passed, in the one run that was made. etcd logged 52 slow syncs, where it had logged 213.

**Test.** `worker.DiskHealth.TheWorkersOfABigFarmLeaveASlowDiskAloneForMostOfTheTime`, which was seen to fail without the fix.

**Cost.** On a big farm, an idle disk that is slow and then hangs or fails is found up to 16 s later. A disk that is quick is tried as often as before.

**Attempts to break it.** An independent review only read the change. A farm of up to 40 workers never rests, and a rest holds up only the trial write, and not the measuring of room.
