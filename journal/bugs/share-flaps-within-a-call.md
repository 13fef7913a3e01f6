# A folder that was unmounted and mounted again within one call deceived the farm

**Status:** fixed. **Kind:** lost data. **Reproductions:** K27.

**How it showed.** A put went to the bare mount point and counted. A listing of it showed no pins.

**Found by.** A reader of the manual, which admitted it.

**Cause.** The marker was looked for before and after the call, by path.

**Fix.** `FolderObjects` opens the root once for each call. It reads, lists and deletes through that descriptor, and finds through it what it has put. Its answer names the root's device and inode, which must be those of the marker's answer.

**Test.** `MountedFolder.NoCallCountsThatMetTheBareMountPoint`.

**Cost.** One more open for each call, and two for a put.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).
