# The cost of a path, apart from casting

**Decision.** A batch of 64 hits waits for memory together, and what was still done a lane at a time is done in lanes.
**Date:** 2027-01-08. **Status:** in use.

**The problem.** On 400 workers the caster had only 30% of a path's cycles, and nothing else over 2.5% ([wide-runs.md](wide-runs.md)).

**Method.** A worker's `BundleTracer` traced 40 scattered half tiles of a 4K frame at 16 samples, on a harbor of 2 GB and 20 M triangles that was all in memory. Programs took turns on one core of a busy
Zen 5 machine, a tile at a time. Each turn of 1,024 paths counts with the best of three times, less what it spent in `RayCaster::cast`. Two copies of one program differed by up to 2.5%.
Sums were compared by hash, and only the sky's grid changed them.

| Time, each against the step before | Waterfront | Street | Market |
|---|---|---|---|
| A smooth sky is sampled through a coarser grid | 0.97 | | 0.96 |
| Surfaces and texels of 64 hits fetched together; footprints in lanes | 0.91 | | 0.87 |
| A packed triangle's four columns decoded at once | 0.95 | 0.97 | |
