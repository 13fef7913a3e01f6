# A durable store

**Decision:** the store is one more address among a thing's holders, its contents are listed and not recorded, and no key is used twice. **Date:** 2027-01-08. **Status:** in use.

## The problem

The workers' disks were the only store. Two machines lost together paused a frame on 400 workers, a quarter took 6% of a scene, and a farm scaled to zero lost everything.
[docs/store.md](../docs/store.md) has the design. The options below that lost were rejected by argument, and not built.

## Reading

| Option | Against |
|---|---|
| A `BlobCopier::Archive`, as [expected](one-rule-for-copies.md) | The leader carries those bytes, one blob at a time |
| A fallback in each reader | There are seven: repairs, a job's loader, the leader's indices, the gateway's blobs and tiles, a refinement and the denoiser |
| **An address that the node's own `Endpoint` answers** | A tile's location grows by a key of up to 220 bytes, so it is given only if fewer than two workers have the tile |

Workers still keep two copies of what is being traced. With one, every single loss would stop the frame for a fetch, and now none does.

Only one holder of a lost region reads the store, and the other copies from it. Letting both read is simpler, but a cold start is bound by the store's bandwidth, and that doubles it.

## Images

| Option | Objects for a 4K frame on 400 workers | Against |
|---|---|---|
| One object for each tile | 8,160 | S3 takes 3,500 puts a second under one prefix |
| One for each worker, at the end | 400 | The whole image is sent while the artist waits |
| **Packs that halve** | About 2,000 | |

A pack's key lists its tiles and their sizes. So there is no manifest to write before the job is done, and none to lose.

## Collection

A worker can withdraw its offer to delete a blob. A store cannot: a deletion that timed out may land at any time, after the same scene has been pushed again.

| Option | Against |
|---|---|
| Wait before a key is used again | Safety would rest on clocks |
| Conditional deletes | A folder has none, nor do most servers |
| Each blob's key in etcd | A write for each blob of each push |
| **A generation in each key, and the condemned keys in etcd** | A new leader must list the store before it can read from it |

## Wrong guesses

- A push was first refused after 10 s without headway. A new SeaweedFS stalls a put for 13 s, and a call's own deadline is 20 s, so one hung call would have failed a push. It is now 30 s.
- A scene was first dealt again if many workers had none of its regions. Newcomers are given second copies at once, so one worker went on fetching everything. It now counts the workers that serve or fetch.
