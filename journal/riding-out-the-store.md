# Riding out a store that fails

**Topic:** The control plane and faults. **Question:** What goes on while the store fails? **Answer:** All that does not need it. **Key number:** -

**Decision:** `StoreLink` repeats the calls that fail. A job that has all its samples is treated as finished by all that does not need the store. Textures still come by the page. **Date:** 2027-01-09. **Status:** in use.

## Where calls are repeated

One 503 [failed a backup](bugs/s3-one-slowdown-fails-backup.md), since each caller had its own loop or none.

| Place | Against |
|---|---|
| Each caller | That is how most came to have none |
| `S3Objects` | A pause holds one of 16 threads. Folders and the simulator get no repeats, and the windows do not hear of `SlowDown` |
| **`StoreLink`** | An attempt that failed may land after a later one has succeeded |

Only the last was built. The pauses double from 50 ms and add up to 1.5 s, which is when a trouble is first told. Once it has lasted, a call is repeated only once, so that an outage is not met with six times the calls.
Each attempt counts towards the trouble, so `status` names it as soon as before. An answer says that it was repeated, and the windows narrow for that.

Repeating every put was a wrong guess. The last part of a blob is put once (`put_once`), or a blob that has been collected could come back whole. The leader orders that blob again, under a new generation.

## Why the promise speaks of texture pages

Before 777bfb5f, a failing store stopped "no frame whose scene and images the workers have". Since then it is "whose regions, texture pages and images". The first still holds of workers that have the scene: a push leaves two whole copies, and
`StoreOutage.TheWorkersOfAPushRenderAnyViewThoughOneIsLostAndAllRestart` renders new views from them with the store down. The promise says so again.

What changed is that workers which came after the push render a scene without having all of it. For every scene that has been rendered to be safe from an outage, they would have to fetch it all.

| Option | Against |
|---|---|
| Whole textures before the first ray | That was [the first design](a-durable-store.md#textures). Textures are four fifths of the `wide` harbor, so a cold start and each repair are five times the size, and repairs fell behind churn |
| Whole textures in the background | An outage that begins before they have come stops the same frames, so the promise would still be false. A farm that scales from zero reads five times the bytes at each start, and its disks must hold them |
| **By the page** | On such workers, a view that needs new pages waits for the store. Its reason says so, and [it stops no other frame](bugs/parked-hits-stop-other-frames.md) |

The second was not built. No design can trace a page that only an absent store has, and leaving the page out would change pixels.
