# A last copy is repaired at once, and the repair is undone if the worker returns

**Topic:** The control plane and faults. **Question:** How soon is a lost copy made again? **Answer:** At once, and the repair is undone if the worker returns. **Key number:** 1.5 s, down from 10

**Decision:** repairs begin 1.5 s after a worker was last heard. **Date:** 2027-01-08. **Status:** in use.

## The problem

A wait of 10 s made restarts free, and made any two losses within 10 s [fatal](bugs/last-copies-wait-for-repair.md).

## The options

| Option | For | Against |
|---|---|---|
| No wait at all | The least exposure | Every restart has some thirty workers read the scene's index, and the placement written twice |
| Wait longer after a goodbye | A rolling restart copies nothing | A reclaimed spot machine says goodbye too |
| **Wait until 1.5 s after the last heartbeat** | A supervisor's restart copies nothing. A silent machine is called down no sooner, and so has no wait | A slower restart costs as much copying as it lasts |

The 10 s stay in two cases: where no copy is at hand, so that nothing could be copied, and for a worker that a new leader has never heard, since
after a power loss the first machines to boot would copy the whole farm. Shots never waited.

What keeps a slower restart cheap is that the repair is undone. Regions had that already, but a stand-in went on with the 512 blobs of its round, and now drops them.
Tiles had not: [third copies stayed](bugs/third-copies-of-tiles-stay.md), so every restart would have added a worker's share of all images.

## Deleting a spare tile

A plan may be late, so two plans must never disagree so far that too few copies are left. Within a term the holders have a ranking that does not depend on who is up, and
the best two that are apart are kept. Between terms, a worker deletes when it gets the plan, and a new leader counts only what the worker has reported since it left the old one.

The first ranking was a hash of tile and worker. It would have deleted a third of every file's states, which is just too little for the store to compact them, and so freed no disk.
The stand-in is therefore ranked last. That changes the ranking when a second repair begins. If a deletion is delayed for as long as that repair takes, a tile may be left with one copy, which is repaired in turn.
