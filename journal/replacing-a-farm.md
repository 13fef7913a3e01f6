# How a restored farm replaces the old one

**Topic:** The control plane and faults. **Question:** How is a replaced farm kept from harming the restored one? **Answer:** The restore claims the store first, and every farm lists the claims after it acts. **Key number:** One listing for each order

**Decision:** a restored farm keeps the old one's id and folder, but has a lineage of its own. A claim in the store orders the two farms, and the new one relies on no object that the old one could have condemned.
**Date:** 2027-01-09. **Status:** in use.

## The problem

The two farms share nothing but the store, whose calls may land at any later time, and which has no conditional write. Testers showed that the old farm
[undid pushes](bugs/old-worker-undoes-push-after-restore.md), [acknowledged work](bugs/replaced-farm-acknowledges-work.md) and [deleted scenes](bugs/cut-off-farm-deletes-after-restore.md), and that [a refused restore went on](bugs/refused-restore-goes-on.md).

## The options

| Option | Verdict |
|---|---|
| A new id and a new folder | Not built. A restore would copy the whole library, and need room for it. |
| Stamps for every change after a restore | Not built. They would be kept for ever, since an old disk may come at any time, and the old farm's later removals would still take the backup's scenes. |
| A lease: the farm acts only within 20 s of its last probe | Not built. A longer outage of the store would stop every submit, a paused process would overrun it, and it does nothing about a deletion that is on its way. |
| The collector puts its condemned keys in the store first | Not built. A full store could never be emptied. |
| Each farm writes, and then reads what the other has written | Chosen. The old farm acts, and then lists the claims. The new one claims, and then reads the probe, the backup and the listing. It needs no clock. |

A deletion that the old farm sends was decided before the claim, so it names an object that the new farm's first listing shows, and that the backup has not pinned. The new farm disowns all such.

A claim whose put failed may still land, even after its deletion. So it is withdrawn by a second object, which counts in either order.

## What cannot be had

A farm whose leader cannot list the store still acknowledges submits, cancellations and removals. Take two histories. In one the store is down for all. In the other only this farm is cut off, and an operator restores
its backup elsewhere without stopping it. The farm sees the same in both, and in the first it has promised to go on. The new farm, for its part, cannot tell a farm that is cut off from one that has burnt down, and must restore the latter.
Such orders change only the old farm's own etcd. It holds no new scene, calls no job `done`, deletes nothing, and refuses the first order after its link returns.
This argument covers only a farm that has never seen the claim. One that has [remembers it](bugs/replaced-farm-forgets-that-it-was-replaced.md).

If the new machines are lost between their claim and its withdrawal, the old farm stays replaced. Its refusal names the claim, which an operator can delete.
