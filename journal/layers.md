# Light groups, Cryptomatte and more samples, with the same bits

**Topic:** Shading and lights. **Question:** How do light groups, Cryptomatte and refinement stay exact? **Answer:** Each is summed in integers, in rounds that all homes share. **Key number:** A pixel keeps the 16 objects that it sees most

**Decision.** Light groups, Cryptomatte and refinement are all summed in integers, in rounds of samples that every home shares.
**Date:** 2027-01-04. **Status:** in use.

**Problem.** Each of these adds something to a pixel that must come out the same from any farm. The options below
were weighed by argument, and only the chosen ones were built (bbeed9d, 705e982).

## Light groups

A contribution is rounded once and added to its group's sums alone, and the beauty is their total, taken in
integers. Adding it to the beauty as well would have cost a second rounding to keep equal, and more bytes in
every result. A shadow ray carries one more byte, unless its group is the default.

**Wrong guess:** that the beauty would not change. A ray that left the scene added the sun to the sky in floats
before rounding, so the beauty would have depended on whether they shared a group. Now each light is rounded by itself.

## Cryptomatte

A pixel needs a count for each object that it sees, and it may see any number.

| Option | Why not |
|---|---|
| Keep the ids of the first 64 samples, as sums | 256 bytes a pixel, against about 28 for the beauty; and the matte would not match the alpha above 64 samples |
| A sketch made of sums, decoded at the end | Fails outright in the pixels that see most |
| Keep the 16 least ids | Independent of order, but may drop the object that covers most |
| Keep the 16 seen first | Not independent of order: a part may forget what another saw early |
| **Count exactly within a unit; keep the 16 seen most at each multiple of 32 samples** | |

The last works because a tile's units are added in order, at counts that all homes share. The reference follows the
same rounds. A test has pixels that see dozens of objects, on a farm and across `ferry refine`.

A triangle finds its object through its material's record, so it costs the triangle nothing. The price is a copy of that record
for each object in a region, and 8 bytes more an instance.

## More samples

`ferry refine` makes a new job. Raising the old job's count would have made "done" something that a job can stop
being, which every client and checker relies on. Doing it unasked, for any submit that matches an earlier one, would
have made timings hard to trust.

A keeper already fetches any state that the leader says is better than its own. So the leader names the old job's state,
and the keeper renames it. If that is lost or has expired, the tile is simply traced from the start. Units used to be
counted from where they began; now they end at fixed counts, so that a frame of 50 samples rejoins the others at 64.
