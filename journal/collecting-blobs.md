# Collecting blobs

**Topic:** Storage and memory. **Question:** When may a blob be deleted? **Answer:** The worker offers it, the leader chooses, and any later use withdraws the offer. **Key number:** 1,000 simulator seeds passed, 712 with a change of leader

**Decision.** A worker offers the blobs that its plan does not want, and the leader chooses which to delete. Any later use of a blob
withdraws the offer.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the sweep is now incremental, and a copy is surplus only if two other holders vouch for it
([blob-directory.md](blob-directory.md)).

Nothing was ever deleted from a worker's disk: not a scene, an expired job's shot, or the copies made while a worker
was away. The design and its argument are in [docs/protocol.md](../docs/protocol/data.md#removing-scenes-and-collecting-blobs),
and landed in 0341134. The others below were rejected by argument, and not built.

| Who decides | Why not |
|---|---|
| Each worker deletes what its plan does not want, after a while | Safety would rest on time. It cannot know whether the other holders have theirs, and an empty etcd would wipe the farm. |
| Counts of references in etcd | A write for each blob of each push, and a restored etcd has wrong counts. |
| The leader, from the placement and a census | A delayed order could delete a blob that a later submit had just been told was there. |
| **The worker offers, the leader chooses, and any later use withdraws the offer** | |

**Removal is deferred, not refused.** Images are kept for a long time, so nearly every scene has a job, and a removal
that refused would nearly always refuse. The name goes at once, and `--images` frees the disk at once.

**Two kinds of unwanted blob.** One grace period cannot serve both a user who removes a scene to free the disk and an
operator who has started the farm on the wrong etcd. So what this leader has let go is deleted in seconds, and what it
has never heard of in a day. Records of removed scenes would carry the first kind across a change of leader. Without
them such blobs wait for the day, or for `ferry remove --unused`, which seemed the smaller cost.

## What the simulator found

With `--janitor`, scenes and fetched images are removed all through the faults, and the same frames ordered again just
as their blobs are collected. At the end everything is removed, and every disk must come to have no blob. In every run,
with or without it, a blob that a job needs may fall below two failure domains only after a fault.

The first run failed 106 of 150 seeds, all at that last step. A submit that wanted images held its blobs for five
minutes, even once its job had come and gone. Now the hold ends with the acknowledgement, or after `--keep-unused` if that is
less. Seeds 1,000 to 1,999 then
passed, 712 of them with a change of leader.

Bugs planted in `tests/planted`, and how many of 150 seeds caught each:

| Bug | Seeds |
|---|---|
| A submit holds nothing | 4 |
| A blob stays on offer when it is written again or listed | 3 |
| A scene holds nothing | 1 |
| One keeper makes a copy surplus | 1 |

Those are few, so each rule also has a unit test. The simulator never restores etcd; `test_farm_scenes.py` wipes a real
one, and checks that the forgotten scene's blobs stay.
