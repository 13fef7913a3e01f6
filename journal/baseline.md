# The baseline

**Topic:** Measurements. **Question:** Where did the untuned farm stand? **Answer:** Imbalance cost most, and forwarding came second. **Key number:** 3 to 24 times as long as one process

**Finding.** Before any tuning, a farm took 3 to 24 times as long as one process. Imbalance cost most, and forwarding came second.
**Date:** 2027-01-04. **Status:** overtaken by later work.

**Since this was written,** this is the farm before any tuning, and [speed.md](speed.md) and [new-views.md](new-views.md) have
later figures.

Commit **4df0c07**, tagged `baseline`: the farm does its main job, and has not been tuned. It has no
replicas, so one worker traces all the rays for each region. The figures were taken at its parent, af372d6,
which differs only in how etcd's members are started. Do not run that one's tests: its `store_test` starts
copies of itself without end.

The machine was a virtual one with 32 AMD EPYC cores and Debian 12, running nothing else. The size is
`standard`: a harbor of 20 GB and 100 M triangles, on 32 workers of one thread, each in a 512 MB memory
cgroup. The reference is `ferry render` on all 32 cores. To repeat it, as root, with 45 GB of disk:

    git checkout baseline && tools/install_packages.sh farm && ./run build
    /usr/bin/python3 bench/farm.py standard --shot aerial waterfront market,spp=2,bounces=64 \
        aerial,fov=0.0001,spp=2 street,spp=4 market,spp=4

That takes about 17 minutes. The figures below come from the same frames in the same order, but in four
invocations with `--keep`, so the farm was restarted before the second, third and fifth.

## Figures

**Every column is a single run**, and the farm's first frame of that shot. All are 1920 x 1080, with 8
bounces unless it says otherwise. "One spot" is `aerial` with a field of view of 0.0001 degrees, which
aims every camera ray at the same place. **All six images equalled the reference's bit for bit.**

| | waterfront | aerial | street | market | market, 64 bounces | one spot |
|---|---|---|---|---|---|---|
| Samples a pixel | 64 | 64 | 4 | 4 | 2 | 2 |
| Rays a path | 4.40 | 4.38 | 5.37 | 9.48 | 11.61 | 4.39 |
| **Reference** | | | | | | |
| Wall, s | 42.9 | 40.8 | 3.6 | 7.3 | 5.0 | 1.4 |
| CPU a path, µs | 10.2 | 9.6 | 12.0 | 26.1 | 34.8 | 7.9 |
| Peak memory, GB | 4.8 | 6.5 | 2.2 | 3.2 | 3.0 | 2.0 |
| Visits to the hottest 5% of regions | 90% | 39% | 99% | 68% | 67% | 99% |
| **Farm** | | | | | | |
| Wall, s | **332.9** | **130.4** | 86.4 | 76.3 | 48.6 | 29.0 |
| First preview, s | 11.6 | 4.3 | 38.6 | 21.8 | 25.6 | 28.4 |
| CPU a path, µs | 17.9 | 14.1 | 17.7 | 59.5 | 81.7 | 17.9 |
| Busiest worker over the mean | 4.95 | 1.98 | 19.83 | 5.62 | 5.29 | 13.56 |
| Hops a path | 1.95 | 1.50 | 1.00 | 6.76 | 8.10 | 1.05 |
| Bytes a hop | 52.2 | 52.1 | 53.6 | 56.7 | 57.6 | 51.9 |
| Messages, millions | 7.56 | 2.73 | 0.20 | 1.31 | 0.83 | 0.18 |
| Hops a message | 34 | 73 | 41 | 43 | 41 | 25 |
| Results, MB | 664 | 444 | 71 | 205 | 159 | 77 |
| Paths retried, shed | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Worker's own peak, MB | 221 | 225 | 202 | 210 | 209 | 210 |
| Highest cgroup peak of 512, MB | 212 | 218 | 203 | 203 | 202 | 202 |
| OOM kills | 0 | 0 | 0 | 0 | 0 | 0 |

A cgroup's peak covers a whole invocation: the first includes generating the harbor onto the farm, which
took 85.6 s, and the last two cover two frames each. `aerial` took 127.4 s warm at f392f5d
([fault-costs.md](fault-costs.md)).

The targets of at most 64 bytes a forwarded ray, and 3 hops a path on `waterfront`, are met. No worker
reached half its cap. So these runs show that the cap holds, and not what happens close to it.

## Where the time goes

| | waterfront | aerial | street | market |
|---|---|---|---|---|
| Farm's wall over the reference's | 7.8 | 3.2 | 24 | 10.5 |
| Busiest worker's CPU time over the wall | 1.10 | 0.89 | 1.05 | 1.14 |
| Share of the 32 cores in use | 22% | 45% | 5% | 20% |
| Farm's CPU time over the reference's | 1.76 | 1.46 | 1.47 | 2.28 |
| The extra CPU time for each hop, µs | 4.0 | 3.0 | 5.7 | 4.9 |

1. **Imbalance comes first.** The frame lasts about as long as its busiest worker works. (It can use more
   than one core because sockets and disk have threads of their own, which a machine with one core would
   not give it.) The same CPU time spread evenly would be 74 s for `waterfront` and 59 s for `aerial`. On
   `street` one worker does 62% of all the work. First previews are late where the imbalance is great.
2. **Forwarding comes second.** All that the farm spends beyond the reference, laid on the hops, is 3 to
   6 µs each, where a ray costs the reference 2.2 to 2.8 µs. A message carries 34 to 73 hops, of the
   thousand that fit. No profile was taken, so how that cost divides is not known.
3. **Nothing was lost to retries or shedding**, even with every camera ray at one spot.

Replicas of hot regions would attack both of the first two, and more than half of each cap is unused.

## On real machines

See [real-machines.md](real-machines.md).
