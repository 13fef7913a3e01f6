# One rule for copies, one ledger of room, and one standing for a worker

**Topic:** The control plane and faults. **Question:** Where do copies go, and who counts the room? **Answer:** One rule, one ledger and one standing; neighbours on a ring share copies. **Key number:** 9 fatal partners for each worker, down from 32 to 136

**Decision:** every thing's holders come from `wanted_holders`, and are neighbours on a ring. **Date:** 2027-01-08. **Status:** in use.

## The problem

Five parts kept copies: `RegionCopies`, `ShotStore`, `FilmLedger` with `RepairRoom`, `BlobRescue` and `Handover`, and the `Drainer` had a sixth way for
blobs. They chose holders in six ways, and counted disk room through four public fields. A worker had ten overlapping verdicts.

The scattered choices also made many pairs of losses fatal. A worker shared regions with 32 others after a push, and with about 136 of 400 once every worker
had been replaced, since each stand-in was drawn afresh.

## What there is now

| | Replaces |
|---|---|
| `wanted_holders` | `Membership::pick`, `pick_by_size`, `pick_stand_in`, `RepairRoom::pick`, `choose_keeper`, `replace_shunned`, and the rendezvous in `choose_holders` |
| `BlobCopier` | `BlobRescue`, the repairs of `ShotStore`, and the counts and copies of the `Drainer` |
| `DiskLedger` | Four fields of `LeaderContext`, `RepairRoom`, `disk_room`, `DiskShortages`, and six methods of `Membership` |
| `Standing` | Five flags, which four places set |
| `config/timing.h` | Durations in sixteen files, many of which meant the same |

A job also had a detector of lost shots beside the store's, a drain had a special plan for unfinished pushes, and records were read and sent by two codes each.

What is not one: each kind still walks its own things, because what makes a walk cheap differs. Regions have a work list, finished images an audit of packed
reports, and blobs a scan of the directory. One table of all things would have 40 million rows for tiles alone. The keepers of records use the rule's test
of independence but not the ring, since every change of keepers costs a handover, and the lowest numbers change least.

A durable store was expected to fit as a `BlobCopier::Archive`, and as a lower `Thing::copies`. [It did neither](a-durable-store.md).

The design review hoped for 1,800 lines, with a store that is the only home of blobs and without recall. With both kept, the first draft was 162 lines
*longer* than what it replaced, the ring and a third copy included. Most lines were the cases that fault tests had found, and those all stay. The result has
30 fewer lines, and 246 constants for 285.

## Few fatal pairs

| Option | Partners | Against |
|---|---|---|
| As before | 32, and then 136 | |
| Fixed groups of five (not built) | 4 | Groups must be recorded, mended and merged. An heir takes a quarter of a share, so every scene needs 9% more memory |
| **The four nearest on either side of a ring** | 8, and then 8.8 | A repair has 8 sources and not 32 |

Eight is the fewest at which an inheritance, an eighth of a share, is within what a worker may already be short of. On 400 workers that makes 2.2% of pairs
fatal, down from 8% and 34%. The 8.8 is from `WantedHolders.FewPairsOfLossesAreFatal...`, which replaces each of 100 workers in turn. Tiles and shots use the same partners, so more scenes and
images add few pairs.

A ring alone does not last. A newcomer takes first copies from whoever has most, anywhere on the ring, so their second copies must follow. A join therefore moves three
shares where it moved two, on farms of over nine workers.

## What it costs the leader

`leader_bench` (1,000 workers), old and new side by side on a busy machine, took 34,900 and 34,200 samples of CPU time, and a heap of 444 and 411 MB. The longest callback, in the election, was 86 and
61 ms in two runs before, and 123 and 92 ms after. With no finished images it was 53 and 54 ms before, and 50 and 61 after. Its cause was not found.
