# Commands around the store said or did the wrong thing

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**Found by.** Following docs/store.md as an operator.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore and a `ferry remove`, the same restore said that the farm had the backup's scenes, and did nothing | The farm cannot tell it from a retry | The command first looks whether the backup is already this farm's |
| `ferry backup --remove ""` made a backup | An empty name stood for no option | It is refused |
| With a `--store` that was not UTF-8, `status` and `wait` got no answer that they could read | The path went into protobuf strings, among them the farm's record | It is refused |
| `ferry doctor farm` said that a farm with a store and under two workers refuses jobs | It knew only the rule of two copies | It warns if there is no worker |

**Test.** `tests/system/faults/test_backup.py`, `StoreLocation` and `FarmChecks`.
