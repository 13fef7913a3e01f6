# Against one process

Where the farm stands against its speed targets. [baseline.md](baseline.md) is where it began: a first frame took
7.8, 3.2, 24 and 10.5 times as long as one process, on the four shots below.

`bench/speed.py standard` at 5d2fbbc, on 32 AMD EPYC cores that ran nothing else: 32 workers in 512 MB cgroups,
1920 x 1080. **The frames have 32 samples, and `market` 16, not the standard 64.** One process rendered each frame
just before the farm. Each cell is the median of three runs and the worst, and misses are in bold. All 24 images
equalled the reference's.

| | Target (`market`) | `waterfront` | `aerial` | `street` | `market` |
|---|---|---|---|---|---|
| Second frame over one process | 1.3 (2) | 1.25, 1.27 | **1.48, 1.63** | 1.12, 1.17 | 1.33, 1.37 |
| First frame over one process | 1.6 (2.5) | 1.43, 1.45 | **1.68, 1.69** | 1.23, 1.24 | 1.44, 1.53 |
| Busiest over mean, second | 1.15 (1.25) | 1.05, 1.06 | **1.30, 1.32** | 1.03, 1.03 | 1.03, 1.06 |
| Busiest over mean, first | 1.15 (1.25) | 1.11, 1.12 | **1.39, 1.44** | 1.09, 1.09 | 1.15, 1.16 |
| Warm preview, s | 3 (5) | 2.0, 2.0 | 2.8, 2.8 | 2.1, 2.2 | 3.6, 3.9 |
| Cold preview, s | | 4.6, 5.0 | 4.7, 5.7 | 3.8, 4.1 | 6.7, 6.9 |
| Last 5% of samples, second | 10% | 7%, 9% | **13%, 14%** | 5%, 6% | 4%, 4% |
| Last 5% of samples, first | 10% | 8%, 9% | **15%, 17%** | 5%, 5% | 3%, 3% |
| Second frame, s | | 24.1, 26.0 | 27.9, 28.0 | 25.2, 26.1 | 30.9, 31.7 |
| Its hops a path | | 0.23 | 0.68 | 0.02 | 3.29 |
| Its workers' idle time | | 5% | 24% | 2% | 3% |

`aerial` uses only 1.15 times the CPU time of one process; its miss is idleness ([replicas.md](replicas.md)).

With `--replicas off`, at 912c52b and 3 samples, on a machine of the same kind. `waterfront` and `aerial` ran three
times and the others twice, and all ten images equalled the reference's.

| | Target (`market`) | `waterfront` | `aerial` | `street` | `market` |
|---|---|---|---|---|---|
| CPU time over one process | 1.5 (2) | **1.98, 2.27** | **1.61, 1.64** | **1.57, 1.62** | 1.79, 1.90 |
| Wall time over one process | | 7.8, 10.4 | 3.2, 4.5 | 24.5, 25.9 | 9.9, 11.9 |
| Hops a path | | 1.97 | 1.51 | 1.02 | 7.55 |

These frames are long and nearly idle, and sockets and the loop take a fifth to a third of the CPU time. They replace the
kinder figures in [hop-cost.md](hop-cost.md), whose one process was timed minutes before the farm.

## What it took

| The bottleneck | What moved it |
|---|---|
| One worker traces a hot region | [Replicas and deputies](replicas.md) |
| Patches of unequal cost, and the tail | [Borrowing and racing](balance.md) |
| Small messages | [Paced links and the relay grid](transport.md), [cheaper hops](hop-cost.md) |
| Textures away from their holders | [Fetching pages](texture-pages.md) |
| Waits for memory in the kernel | [Many rays](many-rays-at-once.md) and [eight hits](eight-hits-at-once.md) at once |

Other misses: [the kitchen beside Cycles](beside-cycles.md) with every core busy, first frames and `aerial` from 16 to 64
[machines](real-machines.md), and heavy instancing and uneven scenes ([time-accounting.md](time-accounting.md)).
