# 400 workers on real machines, by turns with 0.2.0

**Topic:** Measurements. **Question:** What do early copies, work sized in seconds, the light cache and the faster caster gain together on a real network? **Answer:** A plain frame is no sooner. Its first picture is, and so is a frame with a light cache. **Key number:** A new seed takes 18.4 to 20.4 s against 17.7 to 20.7, and a cached `market` 12 to 13 s against 78

**Date:** 2027-01-10.

**The questions,** written before the machines were started. Each of these changes was measured on one machine or in the simulator, where a port costs nothing or is modelled. `wide` is the smallest size that has the studio's 400 workers.

1. How long do a cold frame, a new view, a relight and a draft take, beside 0.2.0 on the same machines?
2. What does the light cache's training and its handing over cost on 400 workers, and does `market` take 10 s with it?
3. What does a frozen machine cost, now that a home asks before it starts a piece again?
4. Where does the time go now?

## The runs

400 workers of one thread and 3.5 GB ran `bench/main_job.py` on 50 eight-core AMD virtual machines, with TLS and no store. Caps were watched and not enforced, and no worker passed 2.8 GB.
There were five turns, in the order of the columns, and **every frame is listed,** here or below. Each turn began with an empty farm, but for the last, which restarted the second's. The three new builds differ, so no row has three runs of one build.

- a33d1f8d had a forecast of replicas from the pilot, and no restraint on copies during the first pass. Its workers also never forgot a pilot.
- 5722a195 had the restraint again, and a limit on the forecast.
- a2928fd1 has no forecast, and is the form that was kept.

| Seconds | a33d1f8d | 0.2.0 | 5722a195 | **a2928fd1** | 0.2.0 again |
|---|---|---|---|---|---|
| `waterfront`, cold | 35.9 | 29.2 | 26.6 | 29.3 | 28.4 |
| A new seed | 20.2, 19.8 | 18.8, 18.8 | 19.7, 17.7 | 20.4, 18.4 | 20.7, 17.7 |
| The same seed | 15.6, 14.5 | 15.4, 13.6 | 14.6, 14.1 | 16.3, 17.6 | 15.4, 14.3 |
| A draft | 1.6, 1.1 | 1.5, 1.5 | 1.6, 1.6 | 1.7, 1.8 | 1.6, 1.4 |
| `aerial`; `street`; `waterfront` | 25.2; 21.3; 20.7 | 23.3; 18.9; 18.9 | 22.9; 20.3; 19.1 | 23.5; 20.9; 19.8 | 23.4; 20.7; 19.3 |
| `market` | 89.9 | 77.6 | 79.3 | 81.3 | |
| `regatta`, a working frame: new; again | 23.9; 12.9 | 25.7; 11.8 | 23.2; 12.3 | 24.1; 12.0 | |
| `tavern` | 22.8; 14.6 | 20.2; 10.8 | 20.6; 12.1 | | |
| `fur` | 28.0; 22.0 | 25.5; 21.5 | 28.0; 22.9 | 27.2; 21.7 | |
| `cloud` | 41.1; 24.2 | 37.9; 24.1 | 44.2; 25.6 | | |
| `tavern`: a draft; a working frame 20 s later | | | | 12.4; 15.9 | 13.1; 16.5 |
| `cloud`, the same | | | | 21.8; 33.4 | |

| The first picture, in seconds | 0.2.0, both turns | a2928fd1 |
|---|---|---|
| Cold | 10.4 to 11.4 | 0.8 |
| Other outdoor finals | 2.0 to 8.1 | 0.4 to 0.8 |
| `regatta`, new | 24.6 | 5.6 |
| The other production frames | 10.0 to 23.6 | 0.8 to 1.3 |

**The light cache,** which is biased. At a2928fd1 `market` with 24 samples took 13.3 and 12.1 s, straight after a plain `market`, so its replicas were in place. The cache was ready after 2.9 s. [24 samples](light-cache.md#the-result) have about the mean error of 64 plain ones,
and the stricter limits need 56. At a33d1f8d 8 samples took 17.3 and 7.9 s, and 16 took 11.9 and 9.7. In the first of those the forecast copied 92 GB while the training waited.

**A frozen machine.** At a33d1f8d, after the production frames, two more pairs of relights took 27.0 and 17.4 s, and 20.8 and 16.2. The second new seed was then repeated, and the machine that served the hottest regions was frozen 12 s into it.
It took 21.4 s, and its whole image was equal. That is one run.

One crop was exact in each of four frames of a33d1f8d, and of four of a2928fd1. One of each four had a light cache, and for it one tile of the training was checked as well.

## Where the time goes at a2928fd1

The columns are those of [where-the-time-goes](where-the-time-goes.md), and the limit is again the frame's own rendering, spread evenly. This is `wide`: the studio's size was not run again.

| Frame | Wait, s | Limit, s | Started: half, 90%, last | First picture | Finished: half, 90%, last | On the farm's disks | Computing | Messages | Disk | No core | Idle | Idle mostly | The last tenth over the rest: work, CPU time a ray, no core |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| cold farm | 29.3 | 12.8 | 1.0, 1.1, 1.3 | 0.8 | 27.2, 27.8, 28.6 | 28.9 | 50% | 15% | 3% | 28% | 3% | for rays | 1.11, 1.25, 0.97 |
| new lights, new seed | 20.4 | 10.9 | 0.8, 0.9, 3.6 | 0.5 | 18.7, 19.1, 19.7 | 20.1 | 60% | 12% | 2% | 25% | 0% | for rays | 0.91, 1.19, 1.41 |
| new lights, same seed | 16.3 | 7.9 | 0.8, 0.9, 4.3 | 0.5 | 15.1, 15.3, 15.9 | 16.0 | 55% | 15% | 3% | 25% | 3% | for rays | 1.00, 1.51, 1.16 |
| new lights, new seed | 18.4 | 10.0 | 0.7, 0.8, 3.6 | 0.4 | 17.0, 17.4, 18.1 | 18.1 | 61% | 12% | 3% | 21% | 3% | for rays | 0.94, 1.26, 1.34 |
| new lights, same seed | 17.6 | 8.1 | 0.7, 0.7, 4.3 | 0.4 | 16.0, 16.3, 17.0 | 17.2 | 53% | 14% | 3% | 27% | 3% | for rays | 0.86, 1.68, 1.66 |
| draft, idle farm | 1.7 | 0.2 | 0.4, 0.6, 1.5 | 1.3 | 1.2, 1.4, 1.5 | 1.4 | 19% | 16% | 5% | 20% | 40% | for rays | 0.65, 1.30, 1.66 |
| draft, idle farm | 1.8 | 0.2 | 0.7, 0.8, 1.6 | 0.5 | 1.3, 1.4, 1.6 | 1.6 | 18% | 14% | 5% | 17% | 46% | for rays | 0.68, 1.48, 2.07 |
| aerial after other views | 23.5 | 11.8 | 1.0, 1.1, 10.1 | 0.8 | 21.9, 22.4, 23.2 | 23.3 | 57% | 14% | 3% | 22% | 4% | for rays | 0.98, 1.21, 1.24 |
| street after other views | 20.9 | 12.2 | 1.0, 1.1, 8.4 | 0.7 | 19.2, 19.4, 20.0 | 20.4 | 66% | 11% | 3% | 18% | 2% | for rays | 0.86, 1.26, 1.60 |
| waterfront after other views | 19.8 | 10.6 | 0.8, 0.9, 5.2 | 0.5 | 18.2, 18.5, 19.4 | 19.5 | 62% | 13% | 3% | 20% | 3% | for rays | 0.90, 1.69, 1.47 |
| market, 64 samples | 81.3 | 38.0 | 0.7, 0.8, 17.9 | 0.5 | 78.6, 78.8, 80.5 | 81.1 | 53% | 22% | 2% | 18% | 6% | for pieces | 0.93, 1.01, 1.15 |
| market with a light cache, 24 samples | 13.3 | 4.8 | 0.8, 0.9, 1.1 | 0.5 | 12.1, 12.3, 13.0 | 13.1 | 42% | 18% | 3% | 16% | 22% | for rays | 0.79, 1.17, 1.68 |
| market with a light cache, 24 samples | 12.1 | 4.6 | 0.9, 1.0, 1.5 | 0.6 | 11.5, 11.6, 11.7 | 11.8 | 42% | 17% | 3% | 15% | 23% | for rays | 0.93, 1.07, 1.18 |
| regatta, working frame of a new view | 24.1 | 4.3 | 0.4, 0.7, 1.4 | 5.6 | 20.6, 22.1, 23.1 | 23.9 | 23% | 22% | 2% | 12% | 41% | for rays | 1.34, 1.18, 1.23 |
| regatta, working frame again | 12.0 | 3.8 | 1.2, 1.2, 11.9 | 0.9 | 10.3, 10.8, 11.5 | 11.9 | 38% | 21% | 2% | 16% | 24% | for rays | 1.10, 1.17, 1.05 |
| fur, working frame of a new view | 27.2 | 11.0 | 1.6, 1.7, 27.0 | 1.2 | 23.1, 24.0, 26.5 | 26.9 | 49% | 18% | 1% | 20% | 12% | for rays | 1.03, 1.18, 1.22 |
| fur, working frame again | 21.7 | 10.8 | 1.1, 1.2, 21.3 | 0.8 | 18.9, 19.6, 21.2 | 21.4 | 56% | 14% | 1% | 22% | 6% | for rays | 1.07, 1.14, 1.09 |
| tavern, draft of a new view | 12.4 | 1.5 | 1.6, 1.7, 11.9 | 1.3 | 11.0, 11.4, 11.8 | 11.9 | 18% | 28% | 2% | 9% | 43% | for rays | 0.92, 1.14, 1.23 |
| tavern, working frame 20 s after a draft | 15.9 | 4.5 | 1.0, 1.1, 1.3 | 0.8 | 14.3, 14.7, 15.5 | 15.7 | 37% | 27% | 1% | 17% | 17% | for rays | 1.03, 1.10, 1.07 |
| cloud, draft of a new view | 21.8 | 3.3 | 1.3, 1.5, 2.2 | 1.1 | 20.0, 20.7, 21.1 | 21.5 | 20% | 27% | 2% | 17% | 35% | for rays | 1.19, 1.01, 0.96 |
| cloud, working frame 20 s after a draft | 33.4 | 10.5 | 1.0, 1.1, 1.2 | 0.9 | 31.0, 31.7, 32.8 | 33.0 | 37% | 24% | 1% | 24% | 14% | for rays | 1.05, 0.95, 1.04 |

## What stands in the way

- **Two turns of 0.2.0 differ by up to a tenth,** and no plain frame differs from them by more, except the same seed and the drafts of a2928fd1. Those were 11 to 20% slower, and the same seed reused 41 and 43% of its rays, against 45 to 50%. The build before it was not slower, so it may be the hosts, or the claims on former pieces. That was not settled.
- **A warm frame has no idle core.** It renders for 60% of its time, its messages take 12%, and the tunnel and the hosts a quarter. Evening out the work cannot shorten it. Only fewer rays or cheaper ones can, and the faster caster gains nothing in these views.
- **The pilot costs 0.4 to 1 s of every final,** since the frame waits for it. That takes back what the better balance gains. In a view that the farm has just traced, the frame could start at once, behind the pilot.
- **Wrong guess: that a pilot can say what to copy.** Every worker copied what the farm's sum favoured, which doubled the replicas and held up the texture pages. See [copying-ahead](copying-ahead.md).
- **Copying while idle gained nothing in `tavern`,** where the simulator had promised much. The frame after the pause still copied 27 GB. The likely cause is that idle copies displace nothing and stop at half of the room, and earlier views had filled that.
- **A new production view waits for rays,** 41% of the time in `regatta`, at 2 to 7 hops a path. Its tracing falls off over the last third of the frame, while the loops stay a quarter busy. Long paths cross the network one hop after another, and a hop waits for its link's turn.
  A draft of `tavern` takes 12 s for 1.5 s of rendering. This is the largest gap to the limit, and nothing that was merged addresses it.
- **A cached frame idles for a fifth of its time,** mostly between the training's last ray and the frame's first.
- **Seven of the ten hottest regions of `waterfront` have one first holder,** because neighbours are placed together. So a cold frame's copies leave from few ports.
