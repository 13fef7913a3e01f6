# After a new build, a farm with an unfinished job could not start

**Status:** fixed. **Kind:** hang. **Reproductions:** `operator/upgrade-strands-local-farm`.

**How it showed.** `ferry farm up` exited 1 every time, because the farm refused the new workers. No coordinator stayed
up for `ferry cancel`.

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** A farm kept its old kernel for an unfinished job even if no worker had that kernel any more, or if the leader
could not talk to those that had.

**Fix.** A leader adopts its own kernel if the farm's is of another protocol, or if no worker has been up for 8 s and
one with its own kernel asks to join. Jobs of another kernel pause, and say why. Nothing of them is deleted, so they go
on if the farm goes back.

**Test.** `system.upgrade.LaterVersion` (`test_an_unfinished_job_pauses_until_the_farm_goes_back`), which was seen to
fail without the fix.

**Cost.** If a coordinator of another protocol is elected by mistake, the farm's jobs pause and its workers are refused,
until an old one leads again.

**Attempts to break it.** An independent review upgraded a farm of 50a9a74 with TLS and an unfinished job, by `farm up`
alone and by `farm down` and `farm up`, and killed workers and leaders after it. The job paused, and went on when the
farm went back, once the bugs in [forged-blob](forged-blob.md) and
[old-job-kills-every-leader](old-job-kills-every-leader.md) were fixed.
