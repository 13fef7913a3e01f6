# A durable store

**Topic:** The control plane and faults. **Question:** How does a farm outlast all its workers? **Answer:** A folder or a bucket is the last source of every blob and finished tile. **Key number:** All workers destroyed, and no image lost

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

## Textures

Textures are about four fifths of the `wide` harbor, and more of a studio's scene. The first design (4985bae9) served a region only once its textures were whole.

| Option | Against |
|---|---|
| Whole textures | A cold frame waits for every byte of the scene, and each repair under churn is five times the size |
| Each page by itself | A call to S3 for every 4 KB |
| **Blocks of 64 KB, kept on disk** | A new view reads the store, and so waits if that is down |

A block has 15 pages of a row, or all the levels of a texture below 128 x 128. No other size was measured.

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

## Churn

`tools/check_store.py` replaces the oldest of eight workers every 3 s. A frame of 7 s at first went from 8% to 11% in 33 s of that. Patches were dealt in the order of the workers' numbers, so each
replacement gave every patch to another worker. Repairs of whole textures also took longer than 3 s, so regions were lost again and again. A newcomer now takes the vacant patch. That and pages on demand were measured
only together: frames of 4 s took 20 and 24 s, on a machine with a load of 80. Ten minutes of it at a higher load [failed](bugs/churn-outruns-repairs.md).

## The cost to a warm frame

Two farms of four workers, one with a real S3 server, rendered a 100 MB harbor by turns, at a load of about 100. No cost shows, but the noise is well above the 2% that is allowed.

| | No store | With one |
|---|---|---|
| 160 x 90 at 1 sample, median of 21 | 0.272 s | 0.239 s |
| 320 x 180 at 64 samples, median and range of 7 | 5.14 s (4.66 to 5.73) | 4.98 s (4.52 to 5.63) |
| The same 28 frames in the simulator, in all | 1,187 s | 1,134 s |

## Wrong guesses

- A push was first refused after 10 s without headway. A new SeaweedFS stalls a put for 13 s, and a call's own deadline is 20 s, so one hung call would have failed a push. It is now 30 s.
- The simulator found three more. One damaged blob ended a worker's round of fetches, so damage was found at one blob a second. A read that hung held a scene up for 20 s, and is now hedged after 5.
  And a server whose disk was full could keep no block, which stopped the frame for good.
- A scene was first dealt again if many workers had none of its regions. Newcomers are given second copies at once, so one worker went on fetching everything. It now counts the workers that serve or fetch.
