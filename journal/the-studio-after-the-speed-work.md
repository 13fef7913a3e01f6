# The studio's size after the speed work, and a quarter of a farm lost

**Topic:** Measurements. **Question:** Does 1.5 TB on 400 workers meet the studio's target, and what does losing a quarter of a farm with a store cost? **Answer:** Plain frames miss the target by 1.5 to 4 times, a cached `market` meets it, and lost machines cost little. **Key number:** 12.7 to 14.5 s for a new seed, and 8 s more with a quarter of a farm destroyed

**Date:** 2027-01-10.

**The questions,** written before the machines were started.

1. With 1.5 TB on 400 workers of four threads, and caps enforced, does a new outdoor view take 10 s, new lights 6 s, `market` 24 s, `regatta` 60 s, and a first picture 2 s? What does the light cache change?
   No smaller farm can say, since `wide` has a fifteenth of the scene, and eight workers on a machine.
2. What does a lost machine cost there, and how long do thirty artists' drafts take beside finals?
3. At `wide`, with a store, does a frame that loses a quarter of the machines for good end within 1.35 times its time, plus 60 s? One machine has no network for the store's traffic to fill.

A farm of twelve small machines first checked the scripts, the cgroups and the store.

## The studio's size

**Method.** f6c032c6 ran `bench/main_job.py studio`: 1.5 TB and 2 G triangles, at 3840 x 2160 x 256. There were 400 workers of four threads on 200 eight-core AMD EPYC virtual machines, with TLS and no store.
A memory cgroup held each worker to 14 GB, page cache included, which is what the systemd unit leaves it on a machine of 16 GB. No cgroup passed 10.4 GB, and the kernel killed nothing.
The machines' traffic passes through a tunnel on their own cores, and their hosts are shared. Generating took 479 s, and adding the production 134 s.

The columns are those of [where-the-time-goes](where-the-time-goes.md), and every frame is listed, in order. The limit is the frame's own tracing, shading and filtering, spread evenly over 1,600 threads.

| Frame | Wait, s | Limit, s | Started: half, 90%, last | First picture | Finished: half, 90%, last | On the farm's disks | Computing | Messages | Disk | No core | Idle | Idle mostly | The last tenth over the rest: work, CPU time a ray, no core |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| cold farm | 27.9 | 11.1 | 1.5, 1.7, 2.0 | 1.1 | 26.2, 26.4, 27.0 | 27.3 | 46% | 10% | 2% | 22% | 20% | for pages | 0.85, 1.13, 1.37 |
| new lights, new seed | 14.5 | 8.6 | 0.4, 0.6, 0.9 | 1.1 | 12.9, 13.1, 13.7 | 14.1 | 69% | 7% | 1% | 22% | 2% | for rays | 0.94, 1.17, 1.27 |
| new lights, same seed | 11.2 | 5.6 | 0.4, 0.5, 0.7 | 0.8 | 9.6, 9.8, 10.1 | 10.3 | 60% | 8% | 2% | 24% | 6% | for rays | 0.90, 1.23, 1.28 |
| new lights, new seed | 13.2 | 8.3 | 0.3, 0.4, 2.2 | 1.0 | 11.9, 12.0, 12.3 | 12.6 | 72% | 6% | 1% | 20% | 0% | for rays | 0.92, 1.18, 1.40 |
| new lights, same seed | 10.3 | 5.4 | 0.3, 0.4, 2.6 | 0.9 | 9.0, 9.2, 9.4 | 9.9 | 62% | 8% | 2% | 23% | 5% | for rays | 0.92, 1.15, 1.32 |
| new lights, new seed | 12.7 | 8.1 | 0.3, 0.5, 2.3 | 0.9 | 11.3, 11.5, 11.6 | 12.3 | 74% | 6% | 2% | 17% | 2% | for rays | 0.94, 1.13, 1.26 |
| new lights, same seed | 9.9 | 5.5 | 0.2, 0.3, 2.3 | 0.8 | 8.7, 8.8, 9.1 | 9.4 | 65% | 8% | 2% | 21% | 5% | for rays | 0.90, 1.15, 1.45 |
| draft, idle farm | 1.8 | 0.2 | 0.6, 0.9, 1.4 | 0.4 | 1.1, 1.2, 1.3 | 1.4 | 18% | 7% | 2% | 11% | 62% | for rays | 0.55, 1.47, 2.13 |
| draft, idle farm | 1.8 | 0.2 | 0.4, 0.6, 1.2 | 1.1 | 0.8, 0.9, 1.2 | 1.2 | 21% | 8% | 3% | 12% | 57% | for rays | 0.55, 1.52, 2.21 |
| draft, idle farm | 1.6 | 0.2 | 0.3, 0.5, 1.0 | 0.8 | 0.7, 0.8, 1.0 | 1.1 | 22% | 8% | 3% | 13% | 53% | for rays | 0.52, 1.49, 1.69 |
| aerial after other views | 23.4 | 12.0 | 0.8, 0.9, 6.7 | 0.5 | 21.4, 22.0, 22.7 | 23.0 | 59% | 10% | 2% | 16% | 13% | for rays | 1.08, 1.12, 1.03 |
| street after other views | 17.4 | 11.1 | 0.9, 0.9, 1.7 | 0.4 | 16.2, 16.3, 16.5 | 16.6 | 70% | 6% | 1% | 12% | 10% | for rays | 0.92, 1.21, 1.54 |
| waterfront after other views | 13.7 | 8.3 | 0.6, 0.7, 0.8 | 0.4 | 11.8, 11.9, 13.0 | 13.2 | 73% | 6% | 1% | 14% | 5% | for rays | 0.91, 1.22, 1.56 |
| aerial after other views | 16.9 | 10.7 | 0.7, 0.7, 0.8 | 0.4 | 15.6, 15.8, 16.3 | 16.4 | 72% | 7% | 2% | 15% | 4% | for rays | 0.94, 1.16, 1.52 |
| street after other views | 14.7 | 10.6 | 1.0, 1.0, 1.3 | 0.4 | 13.8, 13.8, 13.8 | 13.9 | 79% | 4% | 2% | 11% | 5% | for rays | 0.95, 1.15, 1.44 |
| waterfront after other views | 12.8 | 8.2 | 0.7, 0.7, 1.1 | 0.3 | 11.7, 11.8, 12.0 | 12.3 | 74% | 6% | 2% | 13% | 5% | for rays | 0.90, 1.12, 1.64 |
| aerial after other views | 16.4 | 10.6 | 0.9, 0.9, 1.2 | 0.4 | 15.1, 15.2, 15.5 | 15.6 | 74% | 6% | 2% | 13% | 5% | for rays | 0.92, 1.19, 1.61 |
| street after other views | 14.8 | 10.7 | 0.8, 0.9, 1.0 | 0.5 | 13.8, 13.9, 14.2 | 14.3 | 79% | 4% | 1% | 11% | 4% | for rays | 0.93, 1.17, 1.60 |
| waterfront after other views | 12.8 | 8.2 | 0.5, 0.5, 0.7 | 0.3 | 11.4, 11.5, 11.9 | 12.3 | 76% | 6% | 2% | 13% | 4% | for rays | 0.89, 1.14, 1.75 |
| market, 256 samples | 91.3 | 38.6 | 1.0, 1.1, 1.4 | 0.7 | 86.9, 87.2, 89.5 | 90.8 | 49% | 15% | 1% | 16% | 18% | for rays | 0.91, 1.00, 1.03 |
| market with a light cache, 96 samples | 12.9 | 4.3 | 1.0, 1.1, 9.8 | 0.7 | 10.8, 11.0, 11.3 | 11.6 | 42% | 10% | 1% | 15% | 31% | for rays | 0.85, 1.16, 1.51 |
| market with a light cache, 96 samples | 12.0 | 4.2 | 0.8, 1.1, 7.6 | 1.6 | 10.3, 10.4, 10.6 | 10.9 | 42% | 11% | 1% | 15% | 30% | for rays | 0.84, 1.13, 1.27 |

The later frames have only the workers' own accounts.

| Frame | Wait, s | First picture, s | |
|---|---|---|---|
| 64 samples, denoised | 11.6, 10.4 | 0.4, 0.8 | The farm had finished tracing after 4.7 and 4.2 s |
| Six outdoor finals, beside 24 artists' drafts | 121, 138, 181, 182, 217, 228 | 0.5 to 1.4 | |
| Those 267 drafts: the typical one, the slowest tenth, the slowest 1%, the slowest | 4.0, 8.7, 11.2, 13.8 | 1.4, 2.1, 3.0, 3.7 | Each artist waited 15 s on average between drafts |
| A new seed, for another artist | 13.0 | 0.2 | |
| The same, with the hottest region's machine destroyed after about 6 s | 12.1 | 0.7 | The whole image equalled that of the frame with no fault |
| `regatta`, a final of a new view, just after the production was added | 155.7 | 12.3 | Its limit is 79 s. It ran on 398 workers |

**Exactness.** `ferry verify` checked two crops of the last frame of each of the harbor's 14 kinds, and all were exact. A crop of a final has four pixels. The check of the cached frame took most of its training as given.
**`regatta` was not checked:** its check was at 98% when the 50 s allowed for it were up.

| Target | Slowest run | |
|---|---|---|
| A new outdoor view in 10 s | 23.4 s; 16.9 once a view has been seen before | Missed |
| New lights in 6 s | 11.2 s | Missed |
| `market` in 24 s | 91.3 s | Missed. With the biased light cache and 96 samples, on a farm that had just rendered it, 12.9 s |
| `regatta` in 60 s | 155.7 s | Missed |
| A first picture in 2 s | 1.6 s for the harbor's frames on an idle farm | Missed by 31 of the 267 drafts in the crowd, and by `regatta` |
| A lost machine costs 3 s | Nothing that can be measured | Met, in one run |

The cached frames predate [the fix of the cache's last leak](bugs/light-cache-leaks-faintly-behind-a-pleated-wall.md), which casts up to a tenth more rays. 96 samples are to 256 as the 24 of `wide` are to its 64.

### What the table says

- **These frames are slower than those of 7d679a49, before the speed work.** A new seed took 10.0 to 11.7 s then, and `market` 73 to 82. The two runs were on other machines on other days, so they do not compare the builds.
  The limit itself rose from 6.8 to 8.2 s, though [the path is cheaper](ordinary-paths.md) on one machine, and the time with no core rose from 16% to 20%. Generating, which the speed work did not touch, took 1.6 times as long.
  So the machines are the likely cause. Enforced caps are the other difference. No run by turns at this size separates them.
- **Over its limit, a warm frame is where it was:** 1.5 to 1.7 times for a new seed, and 1.8 to 2.0 for the same seed. Its threads are idle for 0 to 6% of the time, against 3 to 16%. Only a cheaper path, or cores that are not shared, can shorten it.
- **The target is below the limit.** Rendering alone takes 10.6 to 12 s of `aerial` and `street`, 5.5 s of new lights, 39 s of `market` and 79 s of `regatta`. No change to the farm can meet 10, 24 or 60 s on these cores.
- **There is no long tail.** The last worker finishes within 1.1 s of nine tenths, and within 2.3 s in `market`. The last tenth have less work than the rest, on slower and more contended cores.
- **A crowd costs a third.** The six finals and the 267 drafts used 152 s of the farm's CPU time, and took 228 s. A draft costs up to three times as much for each path as a final, and the last final waited for rays for 14% of its time and for a core for 22%.
- **Some tiles start very late while copies move.** The first preview in which every tile has a sample came after 24 s of the cold frame, 62 s of `market` and 143 s of `regatta`. The pilot picture hides that, but for `regatta`, whose 363 GB of replicas the pilot had to wait among.
- **Denoising took longer than tracing,** though the farm was idle.

## A quarter of the machines lost, with a store

f6c032c6 ran `bench/main_job.py wide`: 400 workers of one thread on 50 eight-core machines, each in a cgroup of 3.5 GB. The store was MinIO on eight more such machines, with one block of parity. Generating 100 GB into it took 223 s, with no trouble.
The lost machines were destroyed with their disks, and none took their place. Each faulty frame repeats the last new seed for another artist, so it reuses no ray.

| Frame | Seconds |
|---|---|
| Cold | 22.5 |
| A new seed | 14.2, 13.2 |
| The same seed | 11.0, 12.0 |
| The last new seed again | 13.7 |
| With 13 of the 50 machines cut off after 6 s, and then destroyed | **21.9** |
| On the 37 that were left | 17.6 |
| With 13 of those destroyed after 8 s | **33.3** |

The aim is 1.35 times the frame's time, plus 60 s, which is 78 and 84 s. **Both runs meet it.** Their whole images equalled that of the frame with no fault, and four crops of each of seven frames were exact.
In the first, 4% of the paths were traced twice, and the workers waited for the scene for 0.2% of their time. So nearly all of the 8 s is the work of the lost cores. The explanations of these jobs were too large for the one fetch, and only that of the first loss was read.
