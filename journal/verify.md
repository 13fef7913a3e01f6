# Checking an image whose scene fits on no one disk

**Topic:** Clients and operations. **Question:** How is an image checked if its scene fits on no disk? **Answer:** The reference renders small crops, and reads the scene from the farm. **Key number:** 13 s for a 4K frame of 2 G triangles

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
  threads keep as many reads in flight with the plain loop. Each takes 32 paths at a time.
- **`--image`** checks the delivered file in place of the farm's tiles, so that the benchmarks cover the client too.

It is a sample. Sixteen crops of a 4K frame look at 0.2% of its tiles, so they catch a wrong kernel, a wrong blob or a fault that spoils many tiles, and
will usually miss a single bad one. `--crops 8160 --crop-size 1` looks at every tile.

## What it costs

On 400 workers with a harbor of 2 G triangles, the check of a 4K frame in `bench/main_job.py` read 1.1 GB and took 13 s (e3fb972). On one busy machine, 16 crops at 256 samples of a
1.5 GB harbor read 250 MB in 1 to 3 s. With `--memory 128MB` they read 620 MB in 12 s, and the process had 88 MB resident.

## What bounds it

On 400 workers with a harbor of 100 GB, four crops once took over 90 s, and two crops of 256 paths 59 s. That was on [links with small packets and windows](bugs/links-keep-small-packets.md), the gateways' among them.
To count the rest, a local farm had a harbor of 1 GB in 11,097 regions, about as many as the large one has, but of 40 KB and not 2 MB. A relay in front of the gateways added 20 ms to each round trip. One run each, on a loaded machine.

| Seconds with the delay, and without | Read | Runs of 256 paths | Runs of 32 |
|---|---|---|---|
| `waterfront`, 4 crops at 64 samples | 61 MB | 5.0, 1.8 | 2.0, 1.0 |
| 16 crops | 120 MB | 5.3, 3.3 | 3.3, 1.7 |
| `market`, 16 crops at 256 samples | 88 MB | 3.9, 2.0 | 2.6, 1.6 |

- **Reads in series.** Four crops kept only 16 threads busy, and the slowest made about 200 reads one after another, by the time that the delay added. At 90 s that is half a second a read, which only a bad link explains.
  A thread now takes 32 paths, so a pixel's samples are shared among threads, and the chain is about 70 reads. Frames with Cryptomatte are still cut by pixels, since a matte depends on the order of its samples.
- **One lock** was held while any prototype or mask was downloaded, so those came one at a time, and held up every region that had a companion. Each now has its own. The harbor has too few to show it.
- **The tiles** to compare were fetched one after another, and now come eight at a time.
- **Bytes are the roofline.** Whole regions are read, since only a whole one can be checked against its id. Sixteen crops read at most a quarter of the small harbor's geometry. Of 23 GB that would be up to 6 GB.
  With regions of 2 MB and no TLS, the gateways took 3 s of CPU time for each GB, and the client about 5 s. So two gateways need 9 s, a client of four cores 8 s, and a link of 10 Gbit/s 5 s. The chain of reads, at 50 ms each, is under 4 s.
  Thirty seconds need 200 MB/s to the client, so a link of 1 Gbit/s cannot do it. These are estimates: it has not run on the large harbor again.

A download first used the calls with which workers read from each other, and those trust the size that they are given: a range past a blob's end made
the worker doubt its copy and check its whole disk. Clients now have a call of their own, which is checked against the size that the worker knows.
