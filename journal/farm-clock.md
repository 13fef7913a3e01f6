# A clock that outlasts elections

**Topic:** The control plane and faults. **Question:** How does time outlast an election? **Answer:** etcd counts the time for which the farm has been led. **Key number:** -

**Problem.** Each leader measured `keep-images` and `keep-unused` from its own election, and a backup is an election. With backups more often than those times, nothing expired, and a full farm refused every job
([the bug](bugs/regular-backups-stop-expiry.md)). Blobs that only a backup pinned became strays at the next backup, and so never left the store.

**Options.** Only the last was built.

- The records' times of day. They cost nothing, but a leader whose clock is a day ahead would delete every image at once.
- The time of day for the gap between two terms, with a bound. Each election could then gain up to that bound, and a promised hour would be a little short.
- A backup with no election. That leaves nightly restarts, and leaders that crash.
- A counter in etcd of the time for which the farm has been led. It can only lose: the gap between terms, and what a leader that died had not recorded.

**Strays** have no records to carry a reading, so etcd lists them, 4,096 to a record. A Bloom filter would be smaller, but a false match would ripen a blob of a scene that etcd has just forgotten.

**Another version** writes no readings. So when one has led, all readings count as taken at that moment. The same goes for a restore, and for an etcd that has gone back in time, since the workers have no copies of the readings. That was at first
overlooked, and a tester saw a scene that had just lost its name deleted at once.

**Left as they were.** The waits for a worker that is down, and the day for which an unreadable job's record stays, still start again in each term. `ferry forget` ends the first, and the second holds no room.
