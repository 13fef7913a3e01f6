# Checking an image whose scene fits on no one disk

**Decision.** `ferry verify` renders many small crops with the reference loop, on 64 threads that each block on the farm for the regions and
texture pages that they need.
**Date:** 2027-01-05. **Status:** in use.

## The problem

No image of the 1.5 TB harbor had been compared with the reference, because `ferry render` needs the baked scene on a disk. The benchmarks'
`--crops` had the same need.

## The design

- **The seam is `BlobSource`.** `FarmBlobSource` reads whole regions, checked against their ids, and single texture pages, checked against their own
  checksums, through the gateways. Everything above it is the code of `ferry render`. Of the farm it trusts only the job's record.
- **Small crops, and many.** In a big scene the later bounces of nearly every path reach a region that no other path needs, so the cost goes
  by the paths and not by the crops. A fault in the farm spoils a piece or a tile, so one pixel of a tile tells nearly as much as all of it. A crop has about 1,000
  paths, which is 2 x 2 pixels at 256 samples, and no tile gets a second crop until every tile has one. The benchmarks' old crop of 48 x 48 had 590,000.
- **Threads, not a queue.** Setting rays aside until their region arrives is what a worker does, and a check should share none of that. Blocking
  threads keep as many reads in flight with the plain loop. Each takes 256 paths at a time.
- **`--image`** checks the delivered file in place of the farm's tiles, so that the benchmarks cover the client too.

It is a sample. Sixteen crops of a 4K frame look at 0.2% of its tiles, so they catch a wrong kernel, a wrong blob or a fault that spoils many tiles, and
will usually miss a single bad one. `--crops 8160 --crop-size 1` looks at every tile.

## What it costs

On 400 workers with a harbor of 2 G triangles, the check of a 4K frame in `bench/main_job.py` read 1.1 GB and took 13 s (e3fb972). On one busy machine, 16 crops at 256 samples of a
1.5 GB harbor read 250 MB in 1 to 3 s. With `--memory 128MB` they read 620 MB in 12 s, and the process had 88 MB resident.

A download first used the calls with which workers read from each other, and those trust the size that they are given: a range past a blob's end made
the worker doubt its copy and check its whole disk. Clients now have a call of their own, which is checked against the size that the worker knows.
