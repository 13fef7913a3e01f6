# A push of a known scene succeeded with blobs on one disk

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `client/repeated-push-one-copy`.

**How it showed.** Just after a worker had lost its disk, a push under a new name exited 0 with most blobs on one disk.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** A scene that had once been held was answered as held if every region had one copy.

**Fix.** A push succeeds only when every region and the index have all their copies. It has the copies of workers that are down
made again at once.

**Test.** `test_copies.Pushes.test_a_push_of_a_known_scene_waits_for_its_second_copies`, which was seen to fail without the fix.

**Cost.** A push, or a submit of a file, waits for the repair after a crash or during a drain. A submit by name does not.

**Attempts to break it.** An independent review lost one worker of three on disks that had no room for the repair. The push then
waited for two minutes, and gave up with no reason. It is now refused at once with 75, and says that the second copies have no room.
`test_full_disks.SmallDisks.test_a_push_is_refused_while_a_repair_has_no_room` was seen to fail without that.
