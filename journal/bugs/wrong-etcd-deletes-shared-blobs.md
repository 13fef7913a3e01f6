# On a wrong or empty etcd, removing one scene destroyed the real farm's others

**Status:** fixed. **Kind:** data loss. **Reproductions:** `operator/wrong_etcd_deletes_shared_blobs`.

**How it showed.** A farm ran for a minute on an empty etcd, and somebody pushed and removed a scene. With the right etcd back, a scene that shared its blobs had lost them.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only a blob that the leader had never held got the day's grace.

**Fix.** While the workers have another farm's marks, no blob is garbage, as was already so for tiles. `remove --unused`, or `keep-unused` with no such sign, ends that.

**Test.** `operators_slips.WrongEtcd`.

**Cost.** After a worker has come from another farm with its disk, removed scenes keep their room for a day, or until `remove --unused`. An older test, `farm_scenes.Removal`, expected such a scene to be collected at once, and now expects that after `remove --unused`.

**Attempts to break it.** None yet by anyone but its author.
