# An upgrade keeps the farm, and starts unfinished jobs again

**Topic:** The control plane and faults. **Question:** What does an upgrade do to an unfinished job? **Answer:** It starts again as a new job, to which the old one points. **Key number:** -

**Decision:** a leader restarts another kernel's unfinished job as a new job, and refuses a farm that has records from before 289be607.
**Date:** 2027-01-08. **Status:** in use.

## The problem

An upgrade that changed the pixels left each unfinished job paused until somebody cancelled it and submitted it again, and `ferry wait` waited for ever.
Beside that, some 400 lines served versions that were never released, and every uploaded blob was hashed twice for them.

## Unfinished jobs

| Option | Against it |
|---|---|
| Keep the number, and reset the counts | Counts would fall, and a client that already has some final tiles would mix two kernels |
| Answer for the old number with the new job | The same, for a client of 289be607, which knows of no restart |
| A new job, and keep the old one as long as it | The old tiles take room for as long as a paused job is forgotten about |
| **A new job, whose record lists its earlier numbers** | One more map in the leader |

- The new record and the old one's end are one transaction, as a supersede is. So there is no state in between, and each leader only looks for
  unfinished jobs of another kernel. Nothing else is migrated: 289be607's records and disks are read as they are.
- A restart skips admission. It takes the old job's place in the queue, and was promised that place already.
- It keeps the old `place` too. The first build gave it a new one, and jobs of different scenes changed order, since indices are read one at a time.
- It waits for a worker of the new kernel. Otherwise one new coordinator that was started by mistake would cost every frame in progress.
- It waits for the scene's index too. A version that cannot read the scene could not render the new job, and going back should then lose nothing.
- An unfinished refinement keeps `refines`, since its request key is compared by that. The board gives it the draft's tiles only if their kernels agree.

## Records of format 0

289be607 could not render such a scene, but it delivered such a job's image, with the names of its Cryptomatte from an index that was named by XXH3.

| Option | Against it |
|---|---|
| Keep reading them | It is most of the code that was to go: aliases in the blob store, and the second hash |
| Set those jobs aside | The workers' scrub deletes their blobs as damaged, and jobs that are set aside expire in a day |
| **Refuse the farm, and name them** | Its operator must remove them with 289be607 first |

The older forms of names, counts and tile states all predate format 1, so the format of jobs and scenes is the only thing to check.
The first guess was that a refusal by the leader would do. But a worker scrubbed from its start, with or without a leader, so it now waits to be admitted.

## The stored farm

etcd's folders take 128 MB for each member, and are tied to its address, so `tests/released/289be607-farm` has a dump of the keys. With three workers' disks it
takes 417 KB. The test changes only the ports in the records, so that no node calls a port that another farm may have.
