# Writing the image

The aim is a 4K frame in 20 s from submit to file, and the file is written after the last sample, so
its cost adds to the wait.

## Compression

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

## A full disk

OpenEXR writes the table of line offsets in a destructor, which swallows errors, so writing straight
to a file could leave a broken image and report success. Ferry encodes to memory and writes the
bytes itself, as a hidden draft that is synced and then renamed. The price is one more copy of the
image in memory.
