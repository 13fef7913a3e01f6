# Live lighting

**Topic:** Clients and operations. **Question:** How does an edit reach the screen? **Answer:** As a chain of ordinary jobs from coarse to fine, each of which supersedes the last. **Key number:** 0.17 to 0.19 s at p95 on a local farm

**Decision.** Each edit in `ferry live` is a chain of ordinary jobs from coarse to fine, each of which supersedes the last and is then forgotten.
**Date:** 2027-01-05. **Status:** in use. It meets its target on one machine, and misses it on one of two views on 64 workers.

**The problem.** A lighter who tried Ferry had a first pass in 0.2 to 0.9 s, but had to type a command for each try, and could not orbit, aim or compare.
The target is a whole coarse picture 0.3 s after an edit at p95 on a warm local farm, and 0.7 s on 64 real workers beside another artist's final.

## The options

Only the second was built (3b3c562). The choice was made by argument.

| Option | For | Against |
|---|---|---|
| A live job whose shot changes, with pixels sent straight to the viewer, as in MoonRay's Arras | No wait for disks or etcd | A second kind of job in the leader and the workers, to which none of the promises would apply |
| Ordinary jobs, coarse first | The promises hold, and the farm gains one flag | Every picture waits for its shot and its samples to be on two disks, and for etcd |

Ordinary jobs would pile up: a drag makes 60 edits a second, and a finished job is kept for an hour. Three rules prevent that.

- **Edits do not queue.** The client has one coarse job under way, and the next is of the newest edit. A drag of 300 edits gave about 50 pictures.
- **A coarse job is seen through** even when it has been overtaken, or a long drag would show nothing. Finer jobs start only after a pause of 0.1 s.
- **The jobs are transient.** Each expires as soon as the next is accepted.

The mixer needs no job at all, because the picture has a layer for each light group. An OpenColorIO view is sampled once into a table of 97 nodes a side,
since the library runs in a process of its own. On a saturated test frame the table was within one 8-bit level of the library.

## From an edit to the screen

`bench/live.py`, on a 1920 x 1080 shot whose coarse picture is 240 x 135 at one sample. The figures are seconds, as the median and the p95. Each single edit came
while the last was being refined. All 35 pictures that were checked had the right bits.

| Farm | A save of the file | One move of the camera | A drag |
|---|---|---|---|
| 16 workers on a quiet 32-core machine, a 200 MB harbor, drawn in Chromium (433f669) | 0.14, 0.16 | 0.14, 0.17 | 0.16, 0.21 |
| The same again | 0.14, 0.17 | 0.12, 0.15 | 0.18, 0.23 |
| And again | 0.14, 0.17 | 0.13, 0.19 | 0.18, 0.23 |
| 64 workers on eight real machines, a 20 GB harbor, `waterfront` beside a final of `aerial` (a456d92) | 0.43, 0.59 | 0.37, 0.55 | 0.55, 0.73 |
| The same farm, `street` beside a final of `waterfront` | 0.66, **0.78** | 0.58, 0.65 | 0.80, 1.02 |

The first three rows have 25 single edits of each kind, the fourth 40 and the last 20. The last two are one run each, and stop the clock when the pixels
have come. **The street misses 0.7 s.** On that farm, a coarse job takes 0.2 s when nothing else runs. Where the rest goes was not profiled.

## An hour of dragging

`bench/live.py --soak 60` on three workers, with a 640 x 360 shot (923e19d). It made 216,000 edits, which became 39,000 jobs. All 63 pictures that were checked had
the right bits.

| Minute | The leader's memory | Jobs kept | Files on the workers | etcd's file |
|---|---|---|---|---|
| 0 | 35.5 MB | 1 | 839 | 0.7 MB |
| 15 | 34.7 MB | 2 | 908 | 8.2 MB |
| 30 | 34.6 MB | 3 | 943 | 8.2 MB |
| 45 | 34.6 MB | 6 | 1,149 | 8.6 MB |
| 60 | 34.6 MB | 4 | 1,015 | 8.8 MB |

No minute had more than 7 jobs or 1,157 files. etcd's file never shrinks, and after the first quarter of an hour it grew only when jobs came faster than before.

## What a second reading of the page found

The page's JavaScript had passed its tests in Chromium. Reading it found that an answer which broke off halfway stopped all later requests, that a slider
which was dragged away and back never followed the file again, and that a camera which looked steeply down orbited about the wrong axis.
