# Copying before the rays need it

**Topic:** Balance. **Question:** How does a worker get its replicas before the artist waits for them? **Answer:** From the whole farm's heat, which the leader sends when the farm is idle. **Key number:** A simulated `market` takes 7.9 s after a draft and a pause, in place of 16.1

**Decision.** The leader sums all visits, and idle workers buy by that sum. A forecast from the pilot lost on real machines. An idle farm copies at a 4,096th of the price, and loads the last scene. Replicas and half of the textures come from a region's second holder.
Page memory that a scene cannot use goes to its replicas. Regions go by their content. **Date:** 2027-01-10. **Status:** in use.

## The problem

A worker bought only while it traced, and only what its own rays had paid for. Its rays leave at the first region that it lacks, so it learnt of a view one region after another. At the studio's size a cold `waterfront` took 24.5 s
for 9 s of work, and the cores were at 20 to 50% for 14 s while 128 GB of replicas and 18 GB of pages moved ([where-the-time-goes.md](where-the-time-goes.md)). Three workers served all ten of its hottest regions, and one served 97% of `street`'s visits.

**The limit.** Those machines' ports carry 100 to 180 MB/s. A worker's 320 MB of replicas therefore need 2 to 3 s if every port is used, and each gigabyte that must leave one server needs 6 to 10 s. So a cold frame cannot hide its copies. They must be made
at another time, or leave from more machines.

## How it was measured

88db13bb has the first switches. Each figure is one run.

- **The model** is `ferry_load_simulator --workers 64 --width 1568 --height 864 --spp 16 --no-textures --replicas 30`. Its visits used to be sampled, one in 512, which would have left a pilot 300. It now counts them all, and scales the price.
- **The traced harbor** is `--harbor 100MB --production --region-scale 16 --workers 64 --width 320 --height 192 --spp 16 --replicas 100`, with rays three times as dear and a pilot 96 pixels wide.
- In both, traffic is reported at the pace of 400 workers.
- **The local farm** is `bench/first_frames.py`: eight workers in cgroups, with room for 8% of the geometry beyond their share. Three such farms shared a quiet machine of 32 cores.

## An idle farm

| Seconds; first preview; hops a path | Cold | After a draft and 20 s, as it was | With idle copying |
|---|---|---|---|
| `market`, the model | 15.1; 14.9; 2.8 | 16.1; 14.6; 3.0 | **7.9; 1.0; 1.3** |
| `regatta`, traced | 4.96; 4.6; 3.7 | 3.18; 3.1; 2.3 | **2.09; 1.4; 0.19** |

The filled `regatta` is still idle for 62% of its time, with next to no hops. That is the size of its pieces, and not its copies.

Such copies displace nothing, and stop at half of the room, because kept hits and pages borrow what is free. Only two are under way, so a job that comes finds at most a few megabytes ahead of it on each worker's links.

**After a push** nobody knows the heat. Workers then load the index and read their own regions. A hidden pilot of each named shot was not built, since a stage needs a job's record.
**After a restart** the heat comes from the scene's record, where it is written at most every ten minutes.

## The pilot's forecast

A pilot's visits count for a share of those that they foretell of its frame.

| Seconds, cold | `regatta`, traced | `market`, the model | `waterfront`, the model |
|---|---|---|---|
| No forecast | 4.96 | 15.1 | 5.23 |
| A half | 4.05 | 16.0 | 5.52 |
| The leader assigns replicas by the forecast, and hears at once when they are ready | 4.82 | 15.8 | 5.68 |
| That, and workers buy by a quarter | 4.31 | 15.6 | 5.07 |
| A worker's own first pass counts eight times | 6.19 | | 5.35 |

**Wrong guess: that assigned replicas come too late.** They need three reports, which is 5 s on 400 workers. But reports every 0.3 s gave 4.72, 15.5 and 5.40 s, and assigning by the forecast gained as little. It was removed.

With the second holder in use, at 89153539:

| Seconds, cold | Neither the forecast nor the second holder | The second holder | And a quarter | And the whole forecast |
|---|---|---|---|---|
| `regatta`, traced | 5.00 | 4.91 | 4.44 | 4.65 |
| `tavern` | 6.11 | | 4.06 | 3.56 |
| `cloud`, 8 samples | 5.23 | | 5.25 | 5.73 |
| `regatta` and `tavern` at once, the later | 12.2 | | 6.4 | |
| `regatta` after a draft, 20 s and a turn of 8 degrees; the first column has no idle copying | 3.41 | | 1.71 | |
| The model's `waterfront` with textures, on 48 workers of four threads, two to a machine | 8.29 | | 5.27 | 5.30 |
| The model's `market`, on 32 workers of two threads; its pilot; its first preview | 14.4; 0.2; 5.5 | 13.6; 0.2; 3.8 | 13.5; 1.1; 8.6 | 13.7; 0.4; 9.0 |

To count a worker's own visits 0.4 times and its retries 0.3 times gave `regatta` 4.14 s with under half the bytes, and with retries at 0.2 that `waterfront` 5.37 s with three quarters. Sending large answers of pages past the relays gave it 5.42 s. Neither was taken.

## On real machines

400 workers of one thread, at a33d1f8d, which had no restraint and no limit on the forecast. The earlier figures are 98a71f27's, from other machines on which a warm frame took as long. Each is one run, with no pause between frames.

| Seconds; GB of replicas | Before | a33d1f8d |
|---|---|---|
| Cold `waterfront` | 29.8; 38 | **35.9; 80** |
| `market`, new | 85.9; 207 | 89.9; 238 |
| A new view's working frame: `regatta` | 26.7; 57 | 23.9; 43 |
| `tavern` | 21.7; 58 | 22.8; 72 |
| `fur` | 28.6; 36 | 28.0; 49 |
| `cloud` | 42.7; 150 | 41.1; 139 |

**The aims of 1.5 times were missed, and the cold frame was slower.** Its first preview took 20 s in place of 11, its workers waited for pages for 12% of their time in place of 2, and four pilots took 2.2 to 4.4 s. Copies had crowded out rays.
**The wrong guess** was to trust the simulator's seconds over its bytes. It too had doubled `waterfront`'s replicas and delayed `market`'s preview, but its copies are three times too cheap.

On the same machines 0.2.0 then took 29.2 s cold with 36 GB, and 18.8 s for a new seed with 3.9 GB, where a33d1f8d took 20.2 s and copied 19. A repeated `tavern` copied 66 GB during its pilot.
The farm's mean includes regions that only a few workers need, and a warm frame has no idle core to copy them with.

**So the forecast was removed, the restraint is back, and heat counts only while the farm is idle.** 5722a195 is the last commit with the forecast. [On 400 real workers](wide-beside-the-release.md) this final form is as fast as 0.2.0, and idle copying gained nothing on a farm whose room was already in use. The figures above for idle copying and for tight workers are from before it.

## Which controllers can go

| Seconds, cold | `regatta`, traced | `market`, the model | `waterfront`, the model |
|---|---|---|---|
| All are on | 4.96 | 15.1 | 5.23 |
| No restraint during the first pass | 4.96 | | 5.18 |
| Two fetches at a time, always | 4.92 | 15.4 | |
| No assigned replicas | 5.15 | 17.1 | 5.43 |
| No rent for stragglers | 7.23 | | |
| Twice the forecast, and retries and stragglers count nothing | 5.34 | | |

The assigned replicas and the rent pay, and stay. The restraint seemed not to, and 89153539 deleted it. [Real machines](#on-real-machines) brought it back, so **no controller was deleted.**

## Tight workers

A worker gave 16% of its memory to pages even if its scene had no textures. That part now goes to regions and replicas, which about doubles a tight worker's room for them.

| First frame; second frame, in seconds and hops a path | Before | With that memory, and the scene loaded after its push |
|---|---|---|
| The forest | 5.00, 2.6; 3.87, 1.8 | 3.97, 2.4; 3.37, 1.2 |
| The hall | 4.94, 1.6; 4.07, 1.6 | 4.88, 1.3; 4.03, 1.1 |
| The stage | 2.93, 0.5; 2.30, 0.4 | 2.59, 0.4; 2.28, 0.3 |
| `uneven` | 5.17, 3.4; 4.53, 2.7 | 4.38, 2.7; 4.22, 1.6 |
| `instances` | 6.08, 6.0; 6.13, 5.6 | 5.35, 4.5; 5.36, 4.1 |
| `slivers` | 6.61, 2.3; 5.43, 1.6 | 5.77, 2.2; 4.35, 1.0 |
| `cheap` | 2.12, 0; 1.92, 0 | 2.09, 0; 1.72, 0 |

**Wrong guess: that a tight worker's top is too small.** Four times its memory changed nothing beyond the noise.

A first frame still made up to twice the hops of a second, because its replicas came late. These regions have about 100 KB. During the first pass only two were fetched at once, and each waited behind two turns of tracing for its hash.
A blob of one chunk is now checked on the loop.

All the changes together, at 89153539, by turns with 20354d84. A time limit cut the third new runs of the forest and of `textures`. One crop of each second frame was verified, and the kernel killed no worker.

| Seconds | First frame, before | After | Second frame, before | After |
|---|---|---|---|---|
| The forest | 4.83, 4.56, 5.10 | 3.41, 4.15 | 3.55, 3.70, 3.91 | 3.63, 3.65 |
| The hall | 4.29, 4.49, 5.05 | 3.90, 4.33, 4.43 | 4.04, 4.06, 4.26 | 3.67, 4.01, 4.01 |
| The stage | 2.80, 2.94, 3.35 | 2.51, 2.64, 2.94 | 2.70, 2.63, 2.89 | 2.20, 2.42, 2.23 |
| `uneven` | 4.62, 5.00, 4.35 | 4.42, 4.26, 4.70 | 4.49, 3.63, 3.75 | 3.96, 4.50, 3.75 |
| `instances` | 5.76, 5.62, 6.29 | 5.55, 5.62, 5.54 | 5.35, 5.34, 5.98 | 4.83, 5.27, 5.77 |
| `slivers` | 6.04, 6.07, 6.59 | 5.85, 6.53, 6.47 | 5.33, 4.96, 5.31 | 4.34, 5.30, 4.54 |
| `cheap` | 2.25, 2.21, 2.17 | 1.99, 2.07, 2.06 | 2.00, 1.91, 1.91 | 1.68, 1.66, 1.71 |
| `textures` | 4.99, 5.06, 5.85 | 5.83, 5.24 | 4.79, 4.33, 4.66 | 4.65, 4.86 |

**The aim of 1.4 times was missed:** first frames are 0.9 to 1.3 times as fast. A second frame, which has all its replicas, took over three quarters of the time of a first, so copying alone could not reach it. The rest is tracing, hops, and workers that are idle for up to two fifths of the frame.
To count each visit four times gave the hall 3.72 s, the stage 2.54 and `uneven` 4.48, in one run each. A copy within one machine is cheap, so the price might follow the link.

## Texture pages

`textures` of `bench/awkward.py` spent two thirds of its CPU time on pages and their messages, and fetched 1.4 GB for a million paths.

| First frame: seconds; CPU seconds | |
|---|---|
| Before | 6.20; 50.8 |
| **A server may send two pages for each that it fetches** | 5.92; 43.8 |
| That, and once the cache has turned over, a page's first miss fetches only its four texels (88db13bb) | 6.87; 48.4 |

A small worker's allowance is a megabyte in 4 s. So every server declined, though all were equally busy, and pages went round by proxies.
**Wrong guess: that the bytes are the cost.** Fetching texels halved them, but many pages were then asked for twice. The time goes on waking threads, on the disk's reads and on parking hits.

**Pages are not fetched ahead.** A draft or a pilot reads coarser levels than its frame, and the pages that the camera's rays need differ for each worker's tiles.

## Versions of a scene

The pool of regions finds a region or a prototype by a hash of its blob and those of its companions, so a second scene reads nothing that the first has in memory. A scene that begins to be traced also takes the last one's replicas and counts.
Both scenes are still charged for what they share, so two frames of a shot that are traced together each have half of the room. The leader keeps the heat of only the scenes being traced and the latest, and a new version's starts empty.

## Idle copies displace colder ones

On real machines idle copying gained nothing, because earlier views had taken half of the room. Such a copy may now displace replicas, as long as the replicas take no more room than they had.

**Wrong guess: that the usual rule of displacement would do.** A draft has a sixteenth of its frame's visits, so it lost to whatever view had been traced before. The last view's visits are therefore scaled to ten seconds of tracing, and by 64 at most.

These are from the model, with 64 workers, 1568 x 864 x 16 and a pause of 20 s before each frame. Each is one run.

| Seconds; hops a path | Displacing nothing | By the visits as they are | By the scaled visits |
|---|---|---|---|
| Room for 30%: `waterfront`, then `aerial` | 6.16; 0.83 | 5.94; 0.83 | 6.13; 0.82 |
| Then a draft of `market` | 0.99; 1.91 | 1.46; 2.25 | 1.47; 2.30 |
| Then `market` | 9.53; 1.93 | 9.34; 1.94 | **8.01; 1.42** |
| Room for 8%: `market`, a draft of `aerial`, then `aerial` | 7.60; 1.23 | 7.67; 1.21 | 7.46; 1.15 |
| A draft of `waterfront`, then `waterfront` | 3.56; 0.30 | 3.39; 0.24 | **3.16; 0.15** |

That `market` copied a tenth of what it had. **The aim of twice as fast was missed:** it is idle for 6% of its time, so what is left is tracing, and hops to regions for which there is no room.
The draft of `market` pays half a second, since some of the replicas that it had found were displaced. Why `aerial` gains so little was not traced. None of this has run on real machines.

**The hot regions' first holder was left as it is.** Seven of `waterfront`'s ten hottest regions share one. But by the code a replica comes from the second holder, along a tree in which nobody sends a region off its machine more than twice.
So the first holder's port carries rays and pages, and not those copies.

## What is left

- Charge shared regions once, on the workers and in the leader's turns.
- Copy for a job that is still queued. A forecast would have to say which workers need a region, and not only how many visits it gets.
- Let a push run a pilot of its first shot, so that a farm has heat before its first job.
- Send rays to a worker on the same machine that has the region. Simulated, that gained 7% beside a relay grid that follows the machines.
- A hot region's textures still leave from only two machines. To spread them further, a texture needs holders of its own.
