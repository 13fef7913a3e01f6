# A backup that had exited 75 was made later, and pinned the store

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** The store hung until the command ran out of patience. Once it answered, the backup appeared, under a name that the operator had not been given.

**Found by.** An independent tester of the operator's tools, from the code.

**Cause.** Once recorded, a backup needed no client.

**Fix.** It is put only while its client asks, and counts only at a request that comes after that. It is discarded after 90 s with no request, or 5 s if another waits. The client stays for as long as the leader shows headway, since a large store takes minutes to list.
A leader that finds its predecessor's backup whole in the store keeps it, since etcd may have forgotten that it was acknowledged.

**Test.** `BackupMaking.OneWhoseClientHasGivenUpIsNotMadeLater`.

**Cost.** A program that sends the request once, and does not repeat it after the 503, gets no backup.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).
