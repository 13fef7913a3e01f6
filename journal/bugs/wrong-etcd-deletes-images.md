# Coordinators that were given the wrong etcd had the workers delete every image

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** The coordinators were started with the address of an empty etcd. Within seconds the workers had no tiles. It was enough that the standby had
that address, and the leader was killed. With the right etcd again, the finished job was traced anew, to the same bits. An image of an earlier version could not have been.

**Found by.** An independent tester of the operator's tools, who saw it in the code, and another who showed it on the real programs.

**Cause.** The blobs of another farm are strays, and stay for a day. But a worker deleted the tiles of any job that the new farm did not list.

**Fix.** A farm that meets a worker with another farm's mark tells the workers to keep the jobs that it does not list, for `--keep-unused` or until `ferry remove --unused`.

**Test.** `system.etcd_recovery.Founding.test_workers_keep_the_images_of_the_farm_that_they_came_from`, which was seen to fail without the fix.

**Cost.** The farm's record has one more field. Workers that are moved to another farm with their disks keep the old tiles for that time, on disk and in their table of tiles.

**Attempts to break it.** Its author repeated both cases. An independent tester then tried five more on the real programs. Every tile stayed through restarts of the coordinators,
the workers and the whole farm; on a worker that came late; through a drain; and while the wrong farm rendered frames and removed them with `--images`.
But a second empty etcd in a row still had every tile deleted, in three runs of three. The workers then had the mark of the first wrong farm, to which
nothing was pushed, and `RollbackDetector::hear` took a mark with no scenes for no sign. That is fixed too: any other farm's mark is now a sign.
The tester ran that case and three of the others once more, and every tile stayed.
