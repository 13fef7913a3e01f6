# Paused jobs kept the push that they waited for off the disks

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/paused_queue_refuses_its_own_scene`.

**How it showed.** Four frames paused for lost regions. The push exited 75, with 298 MB free on each disk.

**Found by.** An independent tester of the coordinators, on real farms.

**Cause.** The queue had set the whole disks aside, and a bake was forgiven only an estimate of the lost regions' bytes.

**Fix.** While a job waits for lost blobs, uploads and bakes may take the queue's room. A bake is forgiven the size of the scenes that have losses. See [the design](../one-ledger-of-room.md).

**Test.** `simulator.Room.JobsThatWaitForAPushLetItOntoTheDisks`.

**Cost.** Another bake may take some of that room meanwhile.

**Attempts to break it.** An independent tester reports: Lost three of four disks under a full queue of two scenes, killed the leader, then generated one scene and pushed the other; both were taken and the jobs went on.
