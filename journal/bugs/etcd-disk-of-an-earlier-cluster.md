# One etcd member on a disk of an earlier cluster overwrote the other two

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests, and a tester's script.

**How it showed.** A farm had been founded again with `--init`, or restored by the manual's last resort. One member was then started on its disk from before
that. The two sound members took the old farm's records in place of their own, or lost their quorum for good.

**Found by.** An independent tester of the operator's recipes, on the real programs.

**Cause.** etcd derives its ids from the members' addresses and a token, and Ferry gave no token. So every cluster at those addresses had the same ids, while
Raft's terms began again. The old disk had the later term, and won the election during its trial.

**Fix.** Each cluster has a token of its own, and etcd hears no peer of another. `--init` draws one, and the member whose name comes first hands its own to the
others in their lobbies. The manual's restore names one too. The gate takes a log with another cluster's id for a lost one, and the warden stops a member
that was left running in another cluster. Where the ids are the same all the same, a log that is ahead of two members that serve is set aside untried.

**Test.** `system.etcd_recovery.EarlierCluster` and `LastResort.test_a_later_log_of_another_history_with_the_same_ids_overwrites_nothing`.
Without the fix the old disk only sometimes wins its election, so they also require that it is never tried, and were seen to fail for that.

**Cost.** A new farm forms only once the member whose name comes first is up, and waits `--grace` for a third that is missing. The lobby's notice and the
mark of `--init` each have more in them. A mark that an earlier version made still works, but draws no token.

**Attempts to break it.** An independent tester reran the original script (refounded, restored, `away` and `cold`), cut `farm up` short 14 times, and started
members late. The tester also restarted, wiped and founded again clusters of 50a9a74 and b4660598. All that held, but a kill of the first member during the
founding did not ([founding-stops-after-a-kill](founding-stops-after-a-kill.md)).
