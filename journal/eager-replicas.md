# Replicas that enter a machine once, and are bought sooner

**Topic:** Balance. **Question:** How does a worker come to hold its whole view? **Answer:** A region enters each machine once, and is bought sooner. **Key number:** A modelled `market` makes 0.25 hops a path, down from 1.8

**Decision.** Referral trees follow failure domains. A visit pays for 384 bytes of a copy; the model chose 1,024, and [real machines](#on-real-machines) did not agree. A worker fetches up to 16 regions at once, four from one
server, but two during a first pass. **Date:** 2027-01-08. **Status:** in use.

## The problem

On [400 workers](wide-runs.md) `market` made 3.3 hops a path, and a worker copied 0.3 GB though it had room for 1.7. A price alone could not mend that. A machine's port carries about
200 MB/s, so eight copies of a [packed](packed-regions.md) hall of 1.3 GB take 50 s, and one takes 6.5 s, or twice that if it must also be passed on. That is the floor for a first frame's copying.

## Options

The load simulator, with `--workers 32 --width 1088 --height 608 --no-textures --replicas 100`, which gives a worker the paths that it has at the wide size. Each figure is one run.
899536b1 has the switches, and the foresight that lost.

| Seconds; first preview; hops a path | `waterfront`, cold | Warm | `aerial` after it | `market`, first | Warm |
|---|---|---|---|---|---|
| *With the model's old costs* | | | | | |
| Before | 16.0; 6.6; 0.32 | 11.9; 0.5; 0.14 | 18.0; 3.5; 0.92 | 46.4; 17.2; 2.4 | 36.6; 1.2; 1.8 |
| Referrals by domain, and 24 fetches | 14.2; 3.6; 0.27 | 11.8; 0.6; 0.14 | 16.7; 3.4; 0.77 | | |
| That, at 1,024 bytes | 14.4; 4.1; 0.18 | 11.8; 0.5; 0.06 | 17.5; 4.2; 0.50 | 45.1; 12.0; 1.1 | 34.3; 1.1; 0.28 |
| That, and a visit of the first pass counts eight times | 14.8; 4.9; 0.17 | 12.0; 1.1; 0.04 | 17.9; 4.8; 0.46 | 46.1; 13.5; 0.85 | 34.4; 3.8; 0.20 |
| *With its new costs* | | | | | |
| 256 bytes | 14.1; 3.8; 0.26 | 11.9; 0.6; 0.13 | 17.2; 3.4; 0.79 | | |
| 512 | 14.2; 3.5; 0.21 | 11.8; 0.5; 0.09 | 17.4; 3.4; 0.60 | 36.6; 10.6; 1.7 | 27.7; 0.9; 0.72 |
| 1,024 | 14.0; 3.7; 0.18 | 11.5; 0.4; 0.06 | 17.4; 3.7; 0.50 | 37.7; 14.6; 1.1 | 25.8; 0.9; 0.25 |
| That, with two fetches in the first pass, for 4 s at most, and overdue after 0.3 s (3519f037) | 14.1; 3.4; 0.19 | 11.5; 0.4; 0.06 | 17.1; 2.9; 0.52 | 37.3; 14.5; 1.1 | 26.0; 0.9; 0.25 |

**The two halves cannot be compared.** A hop now costs 1.7 µs beside its bytes, and not 0.5, by the profile below. A kilobyte costs 2 µs and not 4, and a path in `market` 18 µs and not 24, which
included its hops; those two are estimates. Tracing alone takes 10.6 s of `waterfront`, and 23.8 s of `market`. The optimum of the price is flat, and 1,024 was chosen for the warm `market`.

**Wrong guess: that the first pass should buy ahead.** It does foretell the frame, but the copies fill the ports, and the preview's own rays wait behind them. Restraint does better.

| At 16 samples: seconds; first preview | `waterfront` | `market` | `waterfront` on 200 workers, at 4 samples |
|---|---|---|---|
| 24 fetches in the first pass | 5.4; 3.8 | 16.2; 14.0 | 4.0; 3.9 |
| Three, or on 200 workers four | 5.5; 3.4 | 16.9; 8.5 | 3.8; 3.3 |
| One | 5.5; 2.8 | 17.0; 4.7 | 3.9; 3.2 |
| Two, for 8 s at most, and overdue after 1 s (not committed) | 5.4; 3.8 | 21.5; 6.8 | |
| One, and later passes held back (not committed) | 5.6; 2.7 | 16.9; 3.5 | |

Holding passes back was left, since one late ray would idle a home. The restraint ends after 4 s, so it does nothing for the first preview of `market`.

## A hop

With `--replicas off`, on 8 workers with TLS and a machine that was twice overloaded, moving rays took a third of the CPU time of the hall and the forest: 2.2 and 1.8 µs a hop. Half of that is the
kernel, mostly waking threads. The C library has 5 to 7% of all time, TLS 3%, and the codec 3 to 6%. Three things stood out, and were removed.

| | Its share of the profile before |
|---|---|
| A deferred camera ray was made and routed at every retry. Now one is for each pixel | Most of 5% in the hall, and of 9% in `market` |
| TLS records were copied a byte at a time | 0.3 to 1.2%, and 2% while replicas are copied |
| A sum was read by a copy of varying size | Part of 0.4 to 0.7% |

**The aim of 1 µs is missed.** What is left is spread thinly, but for the wake-ups, which idle workers spend on purpose ([transport.md](transport.md)).

## Against one process

`bench/instances.py --scale 0.02 --view wide --workers 12 --resolution 640x360` at 3519f037, with 24 samples for the hall and 16 for the forest, on a machine that ran nothing else. Each figure is
wall time over one process's tracing time. That was taken only once, and the first run was the slowest, so the later ratios are flattered. A time limit cut each run short. Every image was equal.

| | First frame | Second | Hops a path in the second |
|---|---|---|---|
| The hall; each worker has half the geometry's size to spare (`--each`) | 1.53, 1.39, 1.28 | 1.29, 0.98, 0.94 | 0.16 |
| The forest, likewise | 1.67, 1.56, 1.39 | 1.21, 1.16 | 0.26 |
| The hall; all together have that much | 2.45, 2.30 | 1.99, 2.00 | 2.0 |

## On real machines

**The model's copy was three times too cheap.** On [400 workers](wide-runs.md) a megabyte took about 18 ms of the farm's cores, counting both ends and the tunnel, and the farm copied 10 GB a second at most. While `market` copied, 8% of all cycles went
to clearing fresh huge pages, 6% to the tunnel, 6% to TLS, 5% to `memcpy` and 2% to checking the regions. A hop takes 2 to 3 µs. So a visit now pays for 384 bytes. Each figure is one run.

| Seconds; GB of replicas; hops a path | Cold `waterfront` | The next | `market`, 32 samples |
|---|---|---|---|
| 1,024 bytes, and patches in the order of the workers' numbers | 27.8; 60; 0.25 | 22.1; 14; 0.18 | 53.9; 248; 1.3 |
| **384 bytes, and one machine's workers have adjoining patches** | 26.0; 41; 0.33 | 20.5; 6; 0.24 | 50.5; 161; 2.1 |

Those two were not measured apart. Nothing else helped, on other machines and at 16 samples. None of these was committed.

| Seconds; first preview; GB of replicas | Cold `waterfront` | `market` after it |
|---|---|---|
| As above, just after the generating | 12.5; 9.1; 28 | 34.6; 14.1; 155 |
| No restraint during the first pass | 11.9; 8.7; 29 | 35.7; 15.1; 170 |
| A deferred ray is retried once for each that gets through, and not four times | 11.6; 7.8; 24 | 42.6; 14.4; 77 |
| 128 bytes | 11.4; 7.3; 27 | 36.1; 16.4; 180 |
| Eight of malloc's arenas, which keep more | 11.7; 8.7; 27 | 35.0; 12.8; 183 |

**In a congested frame the price hardly matters,** because retries count as visits, and they go on until the copy is there. The first frame of `market` is bound by that copying.

Cold replicas used to be evicted down to half of their room, so `waterfront` copied 43 GB again after `market`. They now stay unless texture pages need the memory, and it copied 12. A worker with the
memory also keeps up to 500 links open, and not 100, since each copy from a stranger cost a TLS handshake. The cryptography's share of a warm frame went from 1.7% to 1.2.
