# A farm that knew that etcd had gone back in time rendered a name's older scene

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** etcd was restored while the three workers that [keep copies of its records](wrong-vouch-forgets-jobs.md) were down. The other workers'
marks showed the loss, and yet the farm accepted a job for the scene that the name had meant before. By the same cause a repeated submit made a second job, and a cancelled job was traced again.

**Found by.** An independent reviewer, in an attempt to break [another fix](wrong-vouch-forgets-jobs.md).

**Cause.** The leader only refrained from deleting. And a mark counted only submits and changes to scenes, so a forgotten cancel, pause or drain left no sign at all.

**Fix.** The mark also has the serial of the latest change. Once a mark or a copy is ahead of etcd, the leader goes back to where a new leader starts: it neither plans nor
answers. It stays there while the workers that it has not heard span two failure domains, so the loss of one worker or one domain holds nothing up. It only lists the workers, and
lets an operator forget them. Drained workers are not waited for. [One case is left](nobody-up-knows-of-a-change.md), which no farm can tell from health.

**Test.** `system.forgotten_records.AbsentKeepers`. The wrong job was seen without the fix. That class replaces `Restored.test_they_come_back_late_with_their_keepers_and_undo_nothing`,
which pushed and submitted in the state in which the farm now waits. It makes the same checks once the keepers have been forgotten.
`worker.MarkKeeper` used to damage one byte by chance, and now damages each in turn.

**Cost.** After a wrong `--vouch` or a restore, a farm with workers down in two failure domains stops until an operator starts or forgets them, even if they had nothing that it lacks.
With a sound etcd it never waits. Every worker syncs its mark up to once a second while jobs end or change too. The mark has 8 more bytes, the farm's record a flag, and `GET /v1/farm` the parameter `only_workers`.

**Attempts to break it.** An independent review looked for false alarms, in 400 simulated seeds with elections, pauses, doubtful writes, skewed clocks, old disks and
blackouts, and no rewind. Six logged the warning. Each came from a leader that had already been replaced, whose writes are fenced, and which resigned within 0.1 s.
About 600 seeds with rewinds found [a count that fell](count-falls-for-a-forgotten-worker.md). Trimmed spans and older marks were only read, and nothing was found.
The test that was replaced was compared with its successors, which keep its assertions.
A second review also found `AbsentKeepers` as strict as the test that it replaced, and `MarkKeeper`'s test stricter, since it damages every byte and checks every field.
