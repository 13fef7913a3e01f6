# Keepers of records that are not workers

**Topic:** The control plane and faults. **Question:** Who has a change that etcd forgets, once the workers are gone? **Answer:** Every coordinator that kept running, and the store. **Key number:** With a store, 1 of 75 violent runs loses a change, down from 6

**Decision:** Coordinators and the store keep the same copies as workers do, and nobody waits for them. **Date:** 2027-01-10. **Status:** in use.

## The problem

A farm with a store may destroy all its workers, yet only workers had [the copies of changes](bugs/records-die-with-the-workers.md). We had argued that no fix was possible, but the argument refuted only keepers that every change must wait for.

## The options

- *The probe carries the last serial.* It needs no new object, but only shows that something is lost, up to 10 s late. The farm could then only stop, with nothing to take back. Not built.
- *One object that is rewritten.* A put that lands late would bring back older contents, and a leader would have to read the object to learn of news. Not built.
- *One object for each change.* A thousand objects would reach back about 300 jobs, and renewal comes every 2,000. Not built.
- **A growing object under a new key each time.** The key has the lineage, the highest serial and a hash. One listing shows news, no later object hides it, and a late put or deletion harms nothing. The taking back is the code that workers' copies use.

A coordinator's memory is also the queue for the store, so what an outage held up outlasts a term. A standby that becomes the leader stores all that it has, since the last leader may not have.

## The figures

These are the first 75 seeds of [the mix of rewinds and reclaims](simulator.md#rewinds-of-etcd-while-workers-are-reclaimed), whose faults come about every half second.

| Runs that | No store, before | After | `--store`, before | After |
|---|---|---|---|---|
| Lose a job, a scene or a change to a worker | 5 | 4 | 6 | 1 |
| Let a count fall | 0 | 1 | 0 | 0 |
| Wait for an operator to forget workers, as promised | 31 | 33 | 33 | 40 |
| Break the leader's invariant that a tile's keepers are different members | 1 | 1 | 1 | 2 |
| Never see all their workers up | 2 | 0 | 1 | 0 |

The last two rows were not traced. Counts of running jobs are not copied, so this design does nothing for them.

The mix kills the leader so often that no coordinator lives long, so without a store it gains little. We looked at three of the runs that still lose a change there, and in each the leader was killed again and again in the last seconds.
The one that we followed with a store lost its term 0.4 s after the submit, before the next put was due. To close that gap, each change would have to wait for the store.

## Wrong guesses

- We first kept 16 MB of copies in memory, with every version of a key. `ALongAnimationEndsOnSmallDisks` saw the leader grow from 6 MB to 19 MB. One copy of each key, and 1 MB, pass.
- We first waited for the standbys whenever two workers were absent or had no mark. That would cost every election on a large farm 2 s after the loss of one machine.
- We thought that a farm could delete its own objects without listing the claims. `Restore.AReplacedFarmSendsNoDeletion` says that it deletes nothing, so eight deletions share one listing.
- With a timer of one second for the puts, and standbys that took their copies for stored, two seeds with a store lost a change to a worker.
