# A push was acknowledged and not made, if another had used its `change_key`

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `coordinator/change_keys_are_shared`.

**How it showed.** Two programs counted their keys. The second's push was answered `held`, and the farm had no such name.

**Found by.** An independent tester of the coordinators.

**Cause.** The farm remembered the key alone.

**Fix.** `bind_change_key` hashes the key with the caller and all that is asked, on open farms too. The record keeps these in a new field, so a repeat from before an upgrade is told that it may have been made, and is not made twice.

**Test.** `scene_names.ChangeKeys`, and `Signing.AChangeKeyIsOneCallersForOneChangeAtAnyVersion`.

**Cost.** One short hash for each push, removal and tidy.

**Attempts to break it.** An independent tester reports: One key for two pushes and two removals made all four, and a late repeat of the first push made nothing.
