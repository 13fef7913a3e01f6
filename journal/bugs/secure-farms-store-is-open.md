# Every user could read a secure farm's store and logs

**Status:** fixed. **Kind:** security. **Reproductions:** `farm/secure_farms_store_is_readable_by_all`.

**How it showed.** With a umask of 022, `farm up --secure --store DIR` closed the workers' folders. But any user of the machine could read the store's scenes, images and backups with no token, and the farm's logs too.

**Found by.** A trial of the farm under faults and load.

**Cause.** Only the nodes' data folders were closed. All else was made with the caller's umask. The systemd units set `UMask=0077`, and were not affected.

**Fix.** `farm up --secure`, and any worker or coordinator that has `--secrets`, set their own umask to 077, so a node that is started by hand writes nothing open either. At each start `farm up` also closes the folder of logs, and the folders that farms have made in the present store and in one that the farm is leaving.
That mends a farm of an earlier release, and a copy of a store.

The store's own folder is closed only if `farm up` makes it. To close one that exists would be simpler, but it may be a share that holds other people's files.

**Test.** `system.private_folders.PrivateFolders`, whose three tests of a secure farm were seen to fail with release 0.2.0.

**Cost.** All the nodes of a farm with secrets and a folder store must run as one user, as they do under the systemd units.

**Attempts to break it.** An independent tester upgraded a secure farm and its store from the real 0.2.0, which had left 274 files open, used it, started the old program by mistake, and upgraded again. Other users could then read only `.ferry-identity` and `.ferry-copies`, which are not secrets.
