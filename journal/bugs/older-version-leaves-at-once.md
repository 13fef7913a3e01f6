# A push deleted the scene's older version at once, if that had lain idle

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** A scene had not been used for `--keep-unused`. A push then took its name, and it left the farm within 2 s. The frames of a sequence that named it by its id exited 2.

**Found by.** An independent tester of the clients and connectors, on the real programs.

**Cause.** The time for which an older version is kept was counted from its last use, and so could run out while it still had its name.

**Fix.** Losing a name counts as a use.

**Test.** `system.scene_names.Names.test_an_older_version_is_kept_from_when_it_loses_its_name`, which was seen to fail without the fix.

**Cost.** Such a scene takes its room for a day longer, unless `ferry remove --unused` frees it.

**Attempts to break it.** An independent tester only read the change, its test, and each way in which a scene loses a name, and found no fault.
