# What a fault costs

**Topic:** The control plane and faults. **Question:** What did each fault cost on 32 workers? **Answer:** Every fault stayed within its limit. **Key number:** A killed worker retried 2.6% of the paths

**Finding.** On 32 workers, every kind of fault cost less time than its limit.
**Date:** 2027-01-04. **Status:** overtaken by later work.

**Since this was written,** these figures predate quicker news of a death ([busy-or-dead.md](busy-or-dead.md)) and retries by
pixel ([lost-rays.md](lost-rays.md)), which have the later ones.

`bench/faults.py standard` on one virtual machine with 32 AMD EPYC cores: 32 workers, each in a 512 MB
cgroup, and `aerial` at 1920 x 1080 x 64. That shot is the most evenly loaded, so it leaves the least
slack to hide a loss in. Time runs from the submit until the image is on the client's disk, on a warm
farm. The victim is the worker that has used the most CPU time in the frame so far, and stays lost or
slow to the end. **Each row is a single run**, at f392f5d. Every image equalled the reference's.

| Fault | At | Frame | Limit | Paths retried |
|---|---|---|---|---|
| None | | T = 127.4 s | | 0 |
| Worker killed | 51% | 131.8 s | 1.1 T + 10 = 150.2 s | 3.9% |
| Worker killed | 98% | 123.9 s | 150.2 s | 0.6% |
| Leader killed | 50% | 127.9 s | T + 10 = 137.4 s | 0 |
| Worker stopped | 50% | 138.0 s | 1.25 T + 10 = 169.3 s | 3.2% |
| Worker runs 10 ms in every 100 | 10% | 131.6 s | 169.3 s | 0 |

Progress stood still for 3.3 s at most. The slow worker was relieved about 4 s after it was slowed.

## A region with no copy left

Two workers that alone hold some regions are killed at 50%. The limit for `paused` is 15 s.

| Remedy | Commit | Paused after | Running again after | Frame |
|---|---|---|---|---|
| One of them restarts | f392f5d | 5.0 s | 0.5 s | 139.4 s |
| The harbor is generated again | f392f5d | paused | **never** | |
| The same, at 16 spp | af03ce1 | 5.0 s | 25.1 s | 64.5 s |

Where it resumed, no tile's count went down and the image equalled the reference's. The reason read:

> scene bench-standard has no copy of regions 2363, 2364, [ten others] and 13 more, which were on
> worker-0 (down), worker-29 (down); the job resumes when a copy is back, or the scene is pushed again

**The miss.** Generating again was refused: "with its copies it needs 40.1 GB on the disk of worker-6",
where about 34 GB were free. The leader charged the whole harbor a second time. Merely waiving the check
would not have done: parts were dealt over the workers that were up, so with two gone most would have
been written to workers that did not have them. At 300 MB, where the script was first tried, neither
showed. Since af03ce1 a scene's record keeps the recipe and its first makers. They make the same parts
again, which writes nothing, and only the share of the absent ones is charged. The disk had 61 GB in
use after that run, as it had after the runs with no regenerating.

Every part is still made again, to restore two dozen regions. Making only the lost ones would need a
record of which part has which regions.

## What these figures do not show

- **The limits were easy while the farm was this uneven.** Without a fault the busiest worker used 130 s of
  CPU and the mean was 62 s, so the heirs of a lost worker have time to spare. The last tenth of the
  paths took a third of T.
- The busiest worker in the first half (worker-30) is not the one that ends the frame (worker-3), so only
  the kill at 98% struck the latter. That frame beat T, probably because the second copies of its
  regions are spread over many workers.
- A kill on one machine resets connections at once. The stopped worker is the nearer model of a machine
  that loses power, and cost 6 s more.
- Pushing a baked folder again was not measured at this size, for want of disk for a third copy.

## On a balanced farm

The same benchmark at 912c52b, with replicas, deputies and borrowing. Each row is a single run, and every image
equalled the reference's. T was the farm's first long frame, and later ones had its replicas and patches, so T
flatters them. They also meet the limits in brackets, which take the quickest frame for T.

| Fault | At | Frame | Limit | Paths retried |
|---|---|---|---|---|
| None | | T = 50.3 s | | 0 |
| Worker killed | 51% | 46.7 s | 65.3 (56.3) s | 2.6% |
| Worker killed | 98% | 42.1 s | 65.3 (56.3) s | 0.7% |
| Leader killed | 51% | 44.1 s | 60.3 (52.1) s | 0 |
| Worker stopped | 51% | 47.4 s | 72.8 (62.6) s | 7.8% |
| Worker runs 10 ms in every 100 | 10% | 49.0 s | 72.8 (62.6) s | 0 |

With both holders of some regions killed, the job paused in 2.8 and 2.9 s. It ran again 0.4 s after one of them
restarted, and 20.8 s after the harbor was asked for again, with its counts both times. `aerial` still leaves a
fifth of the cores' time idle, which a loss can hide in.
