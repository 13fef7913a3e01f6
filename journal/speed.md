# Against one process

**Topic:** Measurements. **Question:** How does a farm of 32 compare with one process? **Answer:** It comes close once its replicas are warm. **Key number:** 1.16 to 1.33 times as long

**Finding.** Once its replicas are warm, a farm of 32 workers takes 1.16 to 1.33 times as long as one process.
**Date:** 2027-01-04. **Status:** overtaken by later work.

**Since this was written,** these figures predate the merged tree ([merged-tree.md](merged-tree.md)), the present flow control
([flow-control.md](flow-control.md)) and replicas beyond 2% of the geometry ([new-views.md](new-views.md)).

Where the farm stands against its speed targets. [baseline.md](baseline.md) is where it began: a first frame took
7.8, 3.2, 24 and 10.5 times as long as one process, on the four shots below.

## The standard size

`bench/speed.py standard --repeats 1 --replicas on` at c7036df, on 32 AMD EPYC cores that ran nothing else: 32 workers in
512 MB cgroups, 1920 x 1080. It ran three times, each on a fresh farm, and one process rendered each frame just before the
farm did. **`street` and `market` have 32 samples, not the standard 64,** to save time. Each cell is the median and the worst
run, and misses are in bold. All 24 images equalled the reference's, and no worker held more than 341 MB.

| | Target (`market`) | `waterfront` | `aerial` | `street` | `market` |
|---|---|---|---|---|---|
| Samples a pixel | | 64 | 64 | 32 | 32 |
| Second frame over one process | 1.3 (2) | 1.16, 1.18 | 1.296, **1.38** | 1.17, 1.21 | 1.33, 1.34 |
| First frame over one process | 1.6 (2.5) | 1.22, 1.25 | 1.43, 1.51 | 1.26, 1.27 | 1.46, 1.48 |
| Busiest over mean, second | 1.15 (1.25) | 1.02, 1.02 | 1.11, 1.13 | 1.02, 1.03 | 1.02, 1.03 |
| Busiest over mean, first | 1.15 (1.25) | 1.05, 1.06 | **1.155, 1.17** | 1.06, 1.09 | 1.17, 1.18 |
| Warm preview, s | 3 (5) | 2.1, 2.3 | 2.0, 2.2 | 1.8, 2.0 | 3.2, 3.3 |
| Cold preview, s | | 4.8, 5.2 | 4.8, 4.9 | 3.6, 3.7 | 8.0, 8.2 |
| Last 5% of samples, second | 10% | 4%, 4% | 3%, 4% | 4%, 4% | 1%, 1% |
| Last 5% of samples, first | 10% | 3%, 4% | 2%, 3% | 4%, 4% | 1%, 2% |
| Second frame, s | | 37.4, 38.1 | 39.1, 43.8 | 20.5, 22.8 | 45.4, 47.3 |
| First frame, s | | 42.5, 46.4 | 45.7, 47.0 | 22.4, 24.1 | 52.6, 52.6 |

Where the time went, as medians. The shares are of the workers' time, from `ferry explain`.

| Second frame (first) | `waterfront` | `aerial` | `street` | `market` |
|---|---|---|---|---|
| CPU time over one process | 1.12 (1.13) | 1.19 (1.22) | 1.12 (1.15) | 1.29 (1.27) |
| Tracing, shading and textures | 87% (81%) | 79% (73%) | 88% (82%) | 82% (70%) |
| Forwarding and network | 7% (8%) | 7% (8%) | 5% (6%) | 13% (12%) |
| Waiting for rays | 2% (4%) | 11% (15%) | 1% (5%) | 1% (13%) |
| Hops a path | 0.23 (0.25) | 0.78 (0.66) | 0.02 (0.04) | 3.24 (3.09) |
| Replicas copied, MB | 229 (2,536) | 1,067 (3,532) | 168 (945) | 353 (2,692) |

The last row is the check that first frames were cold: they copy 3 to 11 times as much as second ones.

**`aerial` is on the line, and what it loses is idleness.** Its slowest first and second frames also retried 304,000 and
356,000 paths, under 0.3% of them, with no fault in the farm. Its other four frames retried 16,400 at most, and the other
shots none. Why was not looked into.

At 5d2fbbc, with half these samples (`street` had the same), second frames took 1.25, **1.48**, 1.12 and 1.33 times as long as one
process. `aerial` was then idle for 24% of the time, its busiest worker did 1.30 times the mean, and its last 5% took 13%.
[balance.md](balance.md) has the cure. Longer frames account for some of the gain.

## Replicas off

The same commit and machine, **one run** at 4 samples. All three images equalled the reference's. `market` was not run again, so
its column is the median of two runs at 912c52b and 3 samples.

| | Target (`market`) | `waterfront` | `aerial` | `street` | `market` |
|---|---|---|---|---|---|
| CPU time over one process | 1.5 (2) | **1.74** | 1.37 | 1.30 | 1.79 |
| Wall time over one process | | 6.9 | 2.6 | 24.0 | 9.9 |
| Hops a path | | 2.10 | 1.47 | 1.02 | 7.55 |

At 912c52b the first three all missed, with 1.98, 1.61 and 1.57. These frames are long and nearly idle. `waterfront`'s workers
wait for rays for 76% of the time, and forwarding and the network take about 30% of the rest.

## Old against new

The tag `baseline` and c7036df took turns on that machine, three times each, with
`bench/farm.py small --shot waterfront,spp=16 market,spp=4`. These are short first frames on 16 workers. Each image equalled
its own version's reference. Wall times are the median and the worst, and the rest are medians.

| | `waterfront`, old | new | `market`, old | new |
|---|---|---|---|---|
| Wall, s | 27.1, 28.1 | 5.9, 5.9 | 28.5, 28.9 | 6.8, 7.1 |
| Times as fast | | 4.6 | | 4.2 |
| The farm's CPU time, s | 160 | 93 | 97 | 55 |
| One process's, s | 87 | 78 | 51 | 38 |
| Busiest over mean | 3.03 | 1.10 | 5.31 | 2.34 |
| Hops a path | 2.05 | 0.59 | 5.16 | 4.70 |
| First preview, s | 2.5 | 1.6 | 7.9 | 3.9 |

## Awkward scenes

From `bench/awkward.py`, at c7036df on 16 workers, 480 x 270 at 64 samples, **one run**. The images were equal. Bold is over the
outdoor shots' target. `slivers`, `textures` and `uneven`'s second frame were not run again.

| | Wall over one process | CPU | Waiting for rays | Hops a path | First preview, s |
|---|---|---|---|---|---|
| `instances`, first frame | **1.80** | 1.73 | 12% | 10.8 | 6.4 |
| `instances`, second | **1.76** | 1.73 | 10% | 10.4 | **5.6** |
| `uneven`, first | 1.58 | 1.41 | 18% | 8.6 | 1.6 |

Tracing is 77% of `instances`' second frame, so most of its extra time is there ([long-itineraries.md](long-itineraries.md)).
That entry's ratio of 3.1 came from a far shorter frame on an overloaded machine, so the fall is no evidence of a gain.

## What it took

| The bottleneck | What moved it |
|---|---|
| One worker traces a hot region | [Replicas and deputies](replicas.md) |
| Patches of unequal cost, and the tail | [Borrowing and racing](balance.md) |
| Small messages | [Paced links and the relay grid](transport.md), [cheaper hops](hop-cost.md) |
| Textures away from their holders | [Fetching pages](texture-pages.md) |
| Waits for memory in the kernel | [Many rays](many-rays-at-once.md) and [eight hits](eight-hits-at-once.md) at once |

Other misses: [the kitchen beside Cycles](beside-cycles.md) with every core busy, first frames and `aerial` from 16 to 64
[machines](real-machines.md), and short frames of scenes that are not the harbor ([time-accounting.md](time-accounting.md)).
