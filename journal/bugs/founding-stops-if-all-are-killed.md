# A new etcd cluster does not form if all its members are killed as they found it

**Status:** open. **Kind:** hang. **Reproductions:** its test.

**How it showed.** All three members of a new farm were killed within 0.2 s of using their marks, and started again. Four of nine such clusters had not formed 40 s later.

**Found by.** An independent tester of [an earlier fix](founding-stops-after-a-kill.md), on the real programs.

**Cause.** A member uses up its mark before etcd writes a log, so that a disk which is lost later can never found a second cluster. Two members with neither look like two that have lost their disks, and wait.

**Fix.** None was tried. Nothing has been stored yet, so the operator empties the folders and gives `--init` again.

**Test.** `system.etcd_recovery.Founding.test_it_outlasts_a_kill_of_all_three_as_they_use_their_marks`, which is marked as expected to fail.

**Cost.** None.

**Attempts to break it.** None.
