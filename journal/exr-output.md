# Writing the image

**Topic:** Clients and operations. **Question:** How soon after the last sample is the file written? **Answer:** Keepers compress tiles, and the client appends them during the frame. **Key number:** 0.05 to 0.07 s added to a 4K frame on a local farm

**Decision.** On a farm, keepers develop and compress each final tile, and the client appends it as it is to a tiled EXR while the frame still
renders. `ferry render`, `ferry preview` and the web page, which have the whole image at hand, write run-length coded scan lines.
**Date:** 2027-01-05. **Status:** in use.

## From a farm

At the studio's size the client added 1.4 to 2.2 s after a 4K frame was done, and 1.0 s to a draft that the farm finished in 0.8. It fetched raw sums,
polled every 50 ms, and only at the end compressed, wrote and synced the whole image.

Three layouts were weighed by argument, and only the last was built.

- **Scan lines** cannot be written early. A row needs 120 tiles from as many keepers, so nearly every row is finished in the last moments.
- **Uncompressed tiles** at fixed offsets would give the same bytes in every run, but a 4K file would have 166 MB, and over a gigabyte with every layer.
- **ZIP tiles in the order of arrival** (`RANDOM_Y`) are appended, so the disk takes them as they come, and the client never looks inside one. The
  price is that two files of one image differ in their bytes, and that some compositors read tiles more slowly than scan lines. OpenEXR and OpenImageIO read them.

With the file came a long poll in place of the sleep, and a draft that has no name until it is whole, since it is now open for the whole render.

Seconds added, from the start of the command to the file on the disk, by `bench/delivery.py`: a secure farm of 24 workers on an otherwise idle
machine, with all the clients on four cores. Each cell has the range of three runs, taken in turn, and for six artists the worst of the six.

| | 18e6436 | 1c9c8c7 |
|---|---|---|
| 1080p draft | 0.19 to 0.29 | 0.05 to 0.07 |
| Six at once | 0.34 to 0.49 | 0.13 to 0.19 |
| 4K | 0.53 to 0.62 | 0.05 to 0.07 |
| Six at once | 0.82 to 0.99 | 0.09 to 0.13 |

With all six clients on two cores (4aeda61, 30 workers, three runs) the worst of the six had 0.10 to 0.17 s added to a draft, and 0.13 to 0.24 s to a 4K frame.

Fetching a finished 4K frame, in CPU seconds, over three runs on a busy machine:

| | Client | The leader's loop | All coordinators | Workers | File |
|---|---|---|---|---|---|
| 18e6436 | 1.7 to 2.1 | 0.21 to 0.22 | 0.51 to 0.56 | 1.1 to 1.2 | 122 MB |
| With the gateway and ZIP tiles | 0.46 to 0.50 | 0.04 | 0.46 to 0.49 | 2.6 to 2.8 | 92 MB |

So the work has moved more than it has shrunk: it is now spread over the workers, to whom 1.5 s is a three-thousandth of a final frame.

**On real machines the draft misses its aim of 0.15 s.** With 400 workers (e3fb972, one run, counted from just after the command's start) a 4K frame had
0.13 to 0.39 s added, six at once 0.19 to 0.55 s, and a draft on the idle farm 0.27 and 0.33 s; before, they had 1.0 to 2.2, 1.4 and 0.68 s. The likely cause is
that there workers report only every 220 ms, so much of a draft's 22 MB becomes final in its last moment. The first tiles also went through the leader's gateway alone,
on new connections. A client now connects to every gateway while it waits, and `last_fetch_s` tells the fetch from the rest; neither has been measured there.

## On one machine

The aim is a 4K frame in 20 s from submit to file, and the file is written after the last sample, so
its cost adds to the wait.

### Compression

3840 x 2160, five float channels (R, G, B, A, samples), made of kitchen renders at 4 and 32 samples
set side by side. Encoded to memory by OpenEXR 3.1 on 8 threads of a busy EPYC, twice each.

| Compression | CPU s | Wall s | MB |
|---|---|---|---|
| none | 0.33 | 0.25 | 158 |
| RLE | 0.67 | 0.15 | 125 |
| PIZ | 2.34 | 0.42 | 92 |
| ZIP, level 1 (a9e3733) | 2.87 | 0.46 | 89 |
| ZIP, level 4 | 3.20 | 0.53 | 89 |

The first guess was ZIP at its lowest level. But the level hardly matters: the low bits of a noisy
float are random, and deflate is slow on them at any level. Most of what can be saved is in the
constant channels, and RLE gets that for a quarter of the work. So it is RLE. ZIP's 36 MB would be
worth its 2.2 CPU seconds only on a slow disk with many idle cores.

### A full disk

OpenEXR writes the table of line offsets in a destructor, which swallows errors, so writing straight
to a file could leave a broken image and report success. Ferry encodes to memory and writes the
bytes itself, as a hidden draft that is synced and then renamed. The price is one more copy of the
image in memory.

## Parts, compressions and the header

A lighting department's trial found that a compositor decodes all 62 channels to show four. So a shot may ask for a part for each layer, and for a compression. Both are a key of the shot, as `half_floats` is, so jobs, sequences and the API carry them with no field of their own.

| Who makes the other forms | For and against |
|---|---|
| Keepers compress a tile for each part | The client would still only append. But the parts would be tiled, and a keeper would need every coder. |
| The client holds the whole image | It is the least code, and takes 2 GB for 62 channels at 4K, in the leader too. |
| **The client keeps the compressed tiles on its disk, and writes a band at a time** | Any form comes from OpenEXR's own writer, in little memory. All the compressing comes after the last sample. |

These are for a frame of 1920 x 1080 with 63 channels, most of them halves, on a busy machine. Reading is OpenImageIO's on one thread, three times. The rest are single runs.

| | CPU s to read R, G, B and A | The client's CPU s, and peak MB | File, MB |
|---|---|---|---|
| ZIP tiles, the default | 3.7 to 4.1 | 0.5, 63 | 64 |
| Parts, `zips` | 0.13 to 0.15 | 7.2, 144 | 79 |
| Parts, `dwaa` | 0.08 to 0.09 | 8.8, 226 | 61 |

`preview` of that frame now peaks at 141 MB, down from 618, and `diff` at 86, down from 1,078, in about the same CPU time. `preview --denoise` and a PNG still hold the whole image.

The lossy coder takes any channel named R, G, B or Y for a colour, which would ruin a Cryptomatte's ids and a position. So those parts get `zips`, and such a file without parts is refused.
**Wrong guess:** that it would keep bright light finite. An independent tester found a sun's disk made infinite. Clamping to the largest half did not mend that, since the coder's error then passes it, so the limit is 32,768.

The header's source is the file's name, and not its path, so that machines with different mounts write the same header. A sequence's recipe leaves the name out, because each version of a stage has a new one. The frame's number is given to each job
as it is made, and not kept in the reel, where it would lengthen every edit.
