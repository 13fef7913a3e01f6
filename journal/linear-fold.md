# A linear fold

**Topic:** Sharing the farm. **Question:** How does a keeper of a training's tiles give its sums in order, when they do not fit in its memory? **Answer:** It reads the tiles once, and sorts the sums on its disk. **Key number:** 4.3 CPU seconds in place of 18 for four million paths, and 20 for sixteen million

**Decision:** a keeper spills sorted runs to its disk, merges them eight at a time, and reads one page of them in each round. **Date:** 2027-01-10. **Status:** in use.
[light-cache-on-the-farm](light-cache-on-the-farm.md) has the fold itself.

## The problem

A fold has a sixteenth of a worker's memory for scenes, and goes in rounds. A keeper kept the lowest places that fitted, and read all its tiles again for the next. On 400 workers that is one round. On a small farm it is dozens.

## The options

Only the last was built.

| Option | Against |
|---|---|
| Give the fold more memory | It is still a square, and it evicts the scene that the frame is about to trace |
| Keep each tile's cells in order, and read a slice of each in a round | The states would change, and their digests are in the cache's blob. The reads would still be rounds times tiles |
| Spill runs, and read from all of them | A worker of 64 MB can have thousands of runs, and no room for a block of each |
| **Spill runs, and merge them eight at a time** | It needs some disk, and each cell is copied once for each factor of eight |

The files are not admitted apart. They take half of the disk's free space at most, and a training's estimate has more slack than they have been seen to need. If the disk refuses them, or a block fails its checksum, the keeper does as it used
to. That is slow, but a fold that failed would be tried for ever on the same full disk.

The leader still gives a fold 10 s, and then twice as long. A keeper now outlasts that patience, so the next try finds its tiles read.

## Figures

These are CPU seconds of the fold on the harbor's `market`, from one run each on a busy machine. The figures in brackets are the tester's, at 0452dc73. The two caches that were compared have the same ids before and after.

| Workers | Paths | Before | After | Spilled |
|---|---|---|---|---|
| 3 of 128 MB | 1 M | 2.0 | 0.7 | 6 MB |
| | 4 M | 18.1 | 4.3 | 39 MB |
| | 16 M | (438) | 20.1 | 190 MB |
| 2 of 512 MB, 16 light groups | 1 M | (6 to 7) | 3.7 | |
| | 4 M | (103 to 115) | 18.5 | |

A worker's peak memory at four million paths was 50 MB, against 52 MB before.

## A wrong guess

The first entry took a keeper's sums for 3 bytes a path, as they are once they are all added up. A run of a small worker has few paths for each cell, and the files came to about 10 bytes a path.
