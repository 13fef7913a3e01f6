# Sequences stayed stuck after a hung share was mounted again

**Status:** fixed. **Kind:** hang. **Reproductions:** `operator/sequences_stay_stuck_after_a_remount`.

**How it showed.** After `umount -l`, the outputs took another artist's frames. The first sequence never went on, and neither did its artist's next.

**Found by.** The tester of the operator's tools.

**Cause.** Calls that had begun on the old mount never returned, and their frames kept the artist's places.

**Fix.** A call is given up, and tried again, once a mount around the outputs has left the kernel's table. A time limit would instead restart a large file on a slow share for ever, and would pile up threads on a share that stays hung.

**Test.** `system.writers_limits.HungShare`.

**Cost.** Each call reads the table of mounts.
