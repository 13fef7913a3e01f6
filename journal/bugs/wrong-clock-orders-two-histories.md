# After a rewind of etcd, a wrong clock can make a forgotten change undo a later one

**Status:** open. **Kind:** lost data. **Reproductions:** `core/forgotten_push_beats_a_later_one_made_by_a_slow_clock`, a tester's script.

**How it showed.** A snapshot of etcd was taken, a leader was elected, and a name was pushed. etcd was put back, and the farm ran on other workers, with the coordinators and one of its two domains an hour behind.
The name was pushed again. When the old workers joined, the forgotten push took the name back for good. It is the mirror image of [what is left of K3](copies-have-no-true-order.md), where the forgotten change's clock is ahead.

**Found by.** A tester of the core under faults.

**Cause.** It takes [the faults of K1](nobody-up-knows-of-a-change.md), and a wrong clock that no two domains outvote. The two changes are then of two histories, and only the time of day orders those.

**Fix.** None. The alternative is to let the history that etcd has now win whatever the clocks say. That is right after one rewind. But it is wrong, with right clocks, for an operator who restores an old snapshot, works, and then restores a newer one:
the same bytes are then on every disk, and the forgotten change is the later. So one of the two must be ordered wrongly, and which is the rarer is a guess.
To prefer the present history, each copy would also have to say where its own history parted from that one, which only copies with a date now do. That was not built.

**Test.** `coordinator.HistoryTest.ItFollowsALaterTermThatWasForgottenThoughItsOwnClockIsBehind`, which is marked as expected to fail.

**Cost.** None.

**Attempts to break it.** None.
