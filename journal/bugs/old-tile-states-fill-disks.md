# Superseded tile states filled slow disks, and an accepted job paused for good

**Status:** fixed. **Kind:** hang. **Reproductions:** its tests, and a tester's script.

**How it showed.** Two workers with slow disks of 100 MB accepted a frame of 35 MB. At 69% both disks were full, with 16 MB of live states in 92 MB of files.

**Found by.** An independent tester of the core promises, on the real programs.

**Cause.** States that arrive during a sync share the next file, and a file went only with its last state. On a slow disk nearly every file had one
final state, which kept all the superseded ones beside it.

**Fix.** The store compacts. Once the files that are a third dead waste a megabyte, the live states of the emptiest are written to a new file. An
old file goes only after that is synced, and a read that finds its state moved follows it.

**Test.** `store.SparseFilesTest`, which was seen to fail without the fix.

**Cost.** A state may be written again, at worst two bytes for each byte that is freed. It is read first, so with 20 ms for each read and sync a small frame took
26 s and not 20 s, and with 200 ms it took 92 s and not 50 s, in single runs on a loaded machine. No format has changed.

**Attempts to break it.** An independent tester cut the power of three real workers 77 times, killed them 23 times, and filled their disks or took their
descriptors, nearly always during a compaction. Every count that had been shown was still on two disks, the images were right, and workers of 48 MB stayed under
35 MB. The previous version started on 18 such folders and found nothing damaged.
