# Simulating frames of real size

**Topic:** Testing. **Question:** How is a policy tried at 400 workers without them? **Answer:** The real roles run with a model in place of the tracer. **Key number:** 26.1 s simulated for a frame that took 29.6

**Decision.** `ferry_load_simulator` runs the real roles with a model in place of the tracer, and charges CPU time for turns, for the loop and for
messages.
**Date:** 2027-01-05. **Status:** in use, in three tests and for experiments.

**The problem.** The [simulator](simulator.md) really traces its rays, so its frames have a dozen tiles, and its loop costs nothing. Storms,
idleness and the cost of a loss appeared only on 200 real machines.

    build/ferry_load_simulator waterfront waterfront --fault lose-hottest --at 0.5
    build/ferry_load_simulator --workers 1000 --memory 96MB --spp 4 waterfront+aerial

**The model.** A path visits five regions, chosen by a hash of its pixel and sample: the one in view, its neighbours, and hot ones by Zipf's law.
Rays, credit, pieces, tile states, replicas and plans are real. A region has 4 KB and stands for 2 MB, so visits are sampled, and copies are charged at full size.
The paths traced again are counted by the tracers, and not taken from the roles' reports. That is how work thrown away without a retry was found.

**Wrong guess: that a model would be cheap.** A hop costs the real router and inbox about as much here as anywhere, and a path with its own route
cost 1.7 µs. Sixteen neighbouring pixels now share each sample's route, and there is no light. That is 2.5 times as fast. A 4K frame of 64 samples on 400 workers
still takes about three minutes and a few gigabytes.

**How true it is.** On the code of that day (7232500):

| | Simulated | Real, 400 workers |
|---|---|---|
| `waterfront` cold, and warm | 26.1 s, 18.2 s | 29.6 s, 22.8 s |
| Messages in the warm frame | 2.1 M | 2.9 M |
| Retried when the hottest machine is lost | 24% (100 workers) | 22% |

The views' shapes were set by hand to give roughly the harbor's hops, and were not fitted further.

The first real run after it had a cold frame that retried half its paths for want of texture pages, which it could not show.

## Packets, textures and a clamp

2027-01-08. The simulator gave 13.18 s for 50a9a74 and 13.13 s for 289be607, which on real machines took 12 and 29 s. It was given:

- **The harbor's clamp.** `--harbor SIZE` also traces a small real harbor, with its own shots and textures.
- **TCP,** with packets, windows, Reno's congestion window, timeouts and broken links. Buffers, packets and growth come from the real `LinkSizes`. A machine's eight workers share one port, which takes time for each packet
  and byte, and drops what it cannot queue. The packets that a link can send at once are one event.
- **Textures.** A path waits for a real page before it starts. That doubles a run's cost, so the larger runs below have none.

289be607 is its sizes of links and its clamp. 50a9a74 is full buffers and no clamp, since its clamp kept no sums. Each cell is one run, in seconds. The smaller farms have about the same paths a worker.

| | Real, 400 workers | Simulated on 400, before the fit | After it | After it, on fewer workers |
|---|---|---|---|---|
| 50a9a74, cold | 20.1 | 14.1 | 17.1 | 19.9 (48, with textures) |
| Warm | 12.0 to 13.0 | 12.4 | 12.3 | 11.5 (the same) |
| `market` | 55.2 | 43.9 (96 workers) | not run | 69.9 (96) |
| 289be607, cold | 59.7, 71.9 | 21.4 | 49.0 | 60.3 (48, with textures) |
| Warm | 26.6 to 32.5 | 15.1 | 21.4 | 15.1 (the same) |
| `market` | 200 | 73.5 (96 workers) | not run | 202 (96) |

**It sees the slowdown: 2.9 times cold, 1.7 warm and 2.9 for `market`, against 3.3, 2.4 and 3.6.** The aim was each time within a quarter of the real mean, and three of the six miss it narrowly. 289be607 is 26% too fast cold and
27% warm, and `market` at 50a9a74 is 27% too slow. The real warm frames ended with 5 to 8 s of idleness that it does not model, and textures, which were off, added a quarter to a cold frame of 48 workers.
A farm of 48 shows the cold loss, but little of the warm one. Two frames on 400 workers took 13 to 16 minutes and 6 GB.

| Constant | Where it came from |
|---|---|
| 10 µs a packet, 2.2 µs a kilobyte | Worked out from the copying of a harbor: 210 MB/s a machine with large packets, and 70 with small ones |
| **2.5 times both** | **Fitted,** in one try, to the cold frames of 48 workers and to `market`. So those rows test only the ratio between the commits |
| A batch is 1.5 times the model's | The bytes a hop of real frames, over the model's |
| Four pages for 16 pixels of a row | Chosen for the real cold frame's 8.7 GB. 48 workers fetched 0.9 GB cold and 0.15 GB warm, which scale to 7.5 and 1.2; the real warm frame fetched 1.8 |
| A queue of 500 packets | A guess, and not varied |
| The views' shapes and costs | As before |

**Wrong guess: that the speed of copying would predict a frame.** It saw the slowdown, but only a third of it. The fitted factor probably stands for two things. A tunnel has less of a core when all eight are
tracing. And the model moves too little: its `market` scales to 250 GB where the real one moved 458, and it spreads that more evenly. So trust its ratios more than its seconds.

**What it leaves out:** disks, cores shared between workers, BBR and the [idle tail](packets-and-windows.md) that it left, the closing of unused links, and the 20% more CPU time of 289be607's kernel.
