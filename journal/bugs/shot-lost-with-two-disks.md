# A shot is lost if both of its disks are, and its job waits for ever

**Status:** fixed. **Kind:** lost data.

**How it showed.** With both disks of its 1 KB shot gone, a job stayed paused whatever the operator did, though the other workers had been tracing with that shot.
A finished job said `done`, the doctor found nothing, and `ferry wait` never returned.

**Cause.** etcd had the shot only without its lights, repairs copied only from disks, and nothing ever concluded that a blob would not come back. This was first
closed as no bug, since a scene has only two copies as well. But a scene can be pushed again, and a shot that has been edited since cannot.

**Fix.** etcd has the shot, workers save what they have in memory, and what is gone for good fails and says so ([shots-in-etcd](../shots-in-etcd.md)).

**Test.** `simulator.LostShots.*`, `coordinator.ShotStore.*` and `system.lost_shot`.

**Cost.** A submit compresses its shot and writes it to etcd. That adds up to 80 MB to etcd and to the leader's memory, and to what a new leader reads.
