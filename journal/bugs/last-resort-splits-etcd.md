# The last resort made three etcd clusters

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/last-resort-splits-etcd`.

**How it showed.** Members that were restored as the manual said each formed a cluster of one. The doctor passed, and a new job
was on one disk. The recipe also dropped what was only in the log.

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** The manual left out the names and peers, and nothing compared cluster ids or lists of members.

**Fix.** The manual has the whole commands, and replays the log first. The gate refuses data that names other peers than
`--members`, or none. Members serve together, for the gate and for the doctor, only if their cluster is the same. Separate
clusters also cannot bear out each other's transactions.

**Test.** `system.etcd_recovery.LastResort`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held. The new check of peers refused no sound disk
in some 100 restarts, also after a member had been replaced.
