# Why two of a thousand workers passed their memory cap

**Topic:** Storage and memory. **Question:** Why did two of 1,000 workers pass their cap? **Answer:** Most likely through an uncounted second copy of the index. **Key number:** A peak of 78 MB, down from 115

**Decision.** A worker never holds a second, uncounted copy of a scene's index, and counts the tables that it derives from it.
**Date:** 2027-01-05. **Status:** in use. Not yet run again on 1,000 workers.

## The problem

On 1,000 workers of 96 MB, two reached 97 and 101 MB resident. The scene was the 20 GB harbor, and two machines had lost power for 8 s.

## What it was not

The suspects were buffers toward dead peers, connections, repair, plans and the allocator. We gave 40 to 48 workers of 96 MB the same
share of a smaller harbor, and stopped five of them for 8 s in mid-frame. No worker's peak rose by more than 1 MB while its peers were
silent, so buffers toward dead peers were not it. The highest peak was 85 MB. The heap then had up to 15 MB of holes, so the allocator
uses much of the slack, but it did not pass the cap.

## What it was

What that small farm lacked was the index. It grows with the whole scene, not with a worker's share, and is 13 MB or more for the
20 GB harbor. Two things about it were not counted:

- **A second copy.** When its list of regions changed, as it does in a repair, a worker read and parsed the index again to find their
  blobs, beside the copy that it was tracing with.
- **Its tables.** Only the blob was counted. The map's derived tables add half as much again, and the caches and routes about 160 bytes a region.

Twelve workers of 96 MB, with a harbor in 38,000 tiny regions and so an index of 16 MB. The highest peak of any worker, one run each:

| | In mid-frame | 8 s after a worker is killed | After the repair |
|---|---|---|---|
| Before | 90 MB | 91 MB | **115 MB** |
| After | 76 MB | 77 MB | 78 MB |

This fits the report, where workers passed the cap only after a loss. We did not have that run's logs, so it is not proven to be the only cause.

## The fix

The listing uses the loaded index if there is one. Otherwise it borrows the room from the scenes' share, as a bake does. If the frames
that are running leave no such room, it reads the index anyway, since a push must not wait for them; the cap can then still be passed.

The leader's check that a scene fits still counts only the blob. A scene whose index is a large part of a worker's memory may therefore be
accepted with less room for regions than the leader believes, which costs reads from disk.
