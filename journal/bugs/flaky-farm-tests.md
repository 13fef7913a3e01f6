# Tests of real farms could fail by chance, in several small ways

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none but the tests.

**How it showed.** `Restored` and `Restart` failed when the test's own process was made to dawdle. The others were found by reading, and by measuring margins.

**Found by.** Repeated runs of the tests.

**Cause and fix.** In each case the test was wrong, and not the farm.

| Test | Cause | Fix |
|---|---|---|
| `forgotten_records.Restored` | It kills some workers twice, which failed if the first had been reaped. | `LocalFarm.kill` remembers whom it has killed. |
| Any that stops every coordinator and worker | Another test's farm could take their ports meanwhile. | `LocalFarm` keeps the claim on its blocks of ports. |
| `full_disks.Shares` | It had room for less than one more scene, because of a cache that fell on the disks by chance. | [The cache is small now](bake-cache-fills-disks.md), and the test is again as it first was. |
| `full_disks.SmallDisks` | It took the folder beneath a worker's new disk for that disk, and could list it between the mount and the worker's start. | It waits for the mount. |
| `security.Tokens` | `grep` exits 2 if the farm deletes a file under it. | The test reads the files itself. |
| `local_farm` | A pid that had been given out again counted as a node that still ran. | The command must name the farm's folder. |
| `local_farm.Restart` | It asked that a refused command leave no new file, beside nodes that were writing theirs. | The nodes' own folders are left out. |
| `verify.Verify` | Its sky had no seed. | It has one. |

**Test.** Those, and `system.local_farm.FarmOfATest`. The test of shares still fails on a build that lacks [its fix](artists-share-has-gaps.md).

**Cost.** None.

**Attempts to break it.** An independent review compared the changes to `local_farm` with the older tests. A node that runs must still be seen to run, so the new way to tell cannot pass idly. `Restart` no longer sees new files
within a node's folder, but still sees a new node's folder. `HarborDeathTest.APartFitsItsMemoryAtAnySize` is now left out under every sanitizer by `unfit_tests.txt`, and runs in every other build, as before.
A second review read the changes to `forgotten_records`, `full_disks`, `security`, `local_farm` and `verify`, and found no other assertion weaker.
