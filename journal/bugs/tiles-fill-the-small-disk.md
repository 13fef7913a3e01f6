# Frames filled the disk of a worker that had less room than the others

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests, and a tester's script.

**How it showed.** Of three workers, one had 100 MB free and two had 4 GB. Three 4K frames left the first with 1.2 MB, and it took no more data until they expired.

**Found by.** An independent tester of the core promises, on the real programs.

**Cause.** A job is admitted by the sum of the disks' room, but its tiles went evenly to every worker that could still write.

**Fix.** When a job's tiles are dealt, a worker that lacks room for an even share of them keeps none, if most workers have room for all of them. A disk can
still fill if several frames begin at once, or by repairs. Its tiles then go to others, as before.

**Test.** `coordinator.Job.GivesNoTileToAWorkerWhoseDiskLacksRoomForItsShare`, which was seen to fail without the fix.

**Cost.** Such a worker has no patch, and traces only the pieces that it steals.

**Attempts to break it.** An independent tester ran 12 frames and refinements on three real workers, one with 48 MB, and killed each worker, both large ones,
and the coordinators. Every image was right. The small disk took tiles only in the runs in which a large worker was killed.
