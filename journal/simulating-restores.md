# Simulating backups and restores

**Topic:** The control plane and faults. **Question:** Does every backup restore, whenever a leader dies? **Answer:** Two simulated farms share a store, and a leader is killed between any two steps. **Key number:** -

**Decision:** `ferry_simulator --restores` is a simulation of its own, of several farms on one store. It proves a backup by restoring it.
**Date:** 2027-01-09. **Status:** in use.

## The problem

The main simulation has one farm, and its checkers take it that nothing acknowledged is ever undone. A restore undoes all that came after its backup. Its steps also last milliseconds, so faults at random times seldom fall between them.

## The options

| Question | Chosen | Instead of |
|---|---|---|
| When to strike | At calls to the store and writes to etcd, with a chance that falls as that kind of step is repeated. Three seeds had 26 to 62 kills of a coordinator | Random times, or a list of steps that would go stale |
| How to check a backup | A new farm restores it from a copy of the store: before its removal, at some disasters, and in the end | Reading its records, which would repeat the code under test |
| When a deletion lands | The checks count no key that any deletion has ever named | Waiting for one to land at the worst time |

## What it found, and misses

At first every kind of call failed ever more seldom. Most restores were then refused at their first call, and 1 of 200 seeds showed that [a discarded backup comes back](bugs/discarded-backup-comes-back.md).
With some kinds of put and deletion delayed throughout a seed, 4 of 120 did. All of 8 seeds catch the planted bug `unpinned_images`. A seed costs about 3 s of CPU.

None of 40 seeds caught a restored farm that disowns nothing, and none showed that [a restore spoils a later backup](bugs/restore-spoils-a-later-backup.md). Both need a scene that is pushed again while its deletions
are delayed across a restore. Scripted tests cover them. The simulation has no full store, no damage, and no etcd that goes back in time.
