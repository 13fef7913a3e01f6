# Simulating frames of real size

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

**What it leaves out:** textures, disks, cores shared between workers, and a receiver's full socket buffers. The first real run after it had a cold
frame that retried half its paths for want of texture pages, which it cannot show.
