# Workers that shared a name deposed the leader every six seconds, and nothing said why

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test, and a tester's script.

**How it showed.** A farm had two workers, and two more that were also called w0, as cloned machines are. The term went from 1 to 6 in 30 s, and never
settled. The doctor found nothing, and no log named them.

**Found by.** An independent tester of the operator's tools, on the real programs.

**Cause.** The leader did not answer a worker whose name was taken. So that told the standbys that it had no leader, and a standby takes over if many
say so.

**Fix.** The leader answers it with an empty plan, so it waits. If the name's holder goes on running, the leader logs both addresses, and the doctor
warns of them. A new leader [keeps the name for its holder](twin-takes-a-name-at-an-election.md).

**Test.** `system.membership.Joining.test_workers_whose_name_is_taken_wait_and_are_reported`, which was seen to fail without the fix.

**Cost.** A refused worker has one more field in `/v1/coordinator`.

**Attempts to break it.** An independent tester paused a real worker in mid-frame until its twin had taken the name, woke it, and then stopped the twin. The images were exact, the term stayed at 1, the doctor named both addresses, and the first worker got its name back.
