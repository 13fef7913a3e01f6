# On real machines

**Topic:** Measurements. **Question:** Does it scale from 16 machines to 64? **Answer:** Warm frames do, and first frames fall short. **Key number:** 3.4 to 5.3 times as fast when warm

**Finding.** From 16 machines to 64, warm frames scale and first frames fall short.
**Date:** 2027-01-04. **Status:** overtaken by later work.

**Since this was written,** Ferry has since run on 400 workers ([new-views.md](new-views.md)), with another flow control and no
full mesh ([transport.md](transport.md)).

32 one-core virtual machines as workers (512 MB, one thread), three more for etcd and the two coordinators,
and one for the clients. They are AMD EPYC, share no disk, and their traffic passes through tunnels on the
same core, so a message is dearer than on a studio's network. The caps were watched, not enforced. Each
figure is from one run.

## The standard size (af372d6)

The 20 GB harbor was generated in place, with both copies, in 40 s, and had the same id as one generated
into a folder on another machine.

| 1920 x 1080, 8 bounces | Wall | First preview | CPU a path | Busiest / mean | Hops a path | Bytes a hop | Hops a message | Peak |
|---|---|---|---|---|---|---|---|---|
| `aerial`, 64 samples, cold | 128 s | 18.8 s | 9.7 µs | 1.9 | 1.50 | 52 | 67 | 224 MB |
| `waterfront`, 4 samples | 33.5 s | 13.9 s | 15.5 µs | 5.1 | 1.95 | 52 | 24 | 228 MB |

No path was retried or shed. Both files equal `ferry render`'s on another machine, byte for byte.

**Another vendor.** Every machine that we could get was AMD, so the reference was too. As the nearest thing, six
crops of 32 x 32 at 64 samples were rendered under QEMU as an Intel Skylake, whose arithmetic is in software.
They equal the farm's `aerial` in every bit, and the kernel probe is the same there. Real Intel silicon is untried.

**Speeds vary.** An earlier set of these machines took 116 s for the same `waterfront` on slightly older code,
with 15 hops a message.

## From 16 machines to 64 (74ff850)

Two farms of one-core workers with 1 GB each, side by side, on the standard harbor at 1920 x 1080. Each frame had a new
seed, and the shots ran in this order. The aim is 3.4 times faster.

| | 16: first | later frames | 64: first | later frames | Faster: first | later |
|---|---|---|---|---|---|---|
| `waterfront`, 64 samples | 95.3 s | 83.8, 84.9, 85.5 | 29.2 s | 22.1, 22.7, 22.2 | **3.3** | 3.8 |
| `market`, 8 samples | 50.8 s | 49.6, 45.7, 53.6 | 23.1 s | 12.7, 11.4, 11.6 | **2.2** | 4.2 |
| `aerial`, 64 samples | 161 s | 152 | 52.0 s | 45.3, 37.8, 39.3 | **3.1** | **3.36**, second against second |

The bold figures miss. The farms' files had the same checksums, and 11 of the 12 from 64 machines were compared with
`ferry render`'s, and equal it; time ran out for the last. No path was retried or shed.

Where the machines' time went in the later frames, by their kernels' count:

| | Ferry itself | Kernel, tunnel and host | Idle | Busiest / mean |
|---|---|---|---|---|
| `waterfront`, 16 and 64 | 66%, 63% | 30%, 31% | 4%, 6% | 1.1, 1.1 |
| `market` | 48%, 46% | 22%, 31% | 30%, 22% | 1.5, 1.2 |
| `aerial` | 48%, 41% | 27%, 27% | 25%, 32% | 1.45, 1.5 |

Messages cost about the same share at both sizes ([transport.md](transport.md)). What misses is balance. `market`'s
first frame on 64 was idle for 39% while its busiest machine was for 2%; its later frames look good partly because
16 workers share it badly. `aerial` on 64 grew idler through its whole second half, and each of its frames copied
5 to 8 GB of replicas, on either farm.

### Again, with earlier lending, longer queues and sealed links (45a38e7)

The same two farms, on another day's machines, with one seed throughout. These took about a quarter more CPU time for a
path, and a worker could not run for a quarter of its time, so compare ratios with the table above and not seconds. Only `waterfront`'s first frame
found the workers empty.

| | 16: first | second | 64: first | later frames | Faster: first | later, median and worst |
|---|---|---|---|---|---|---|
| `waterfront`, 64 samples | 111 s | 101 | 36.6 s | 29.9, 28.4, 28.7 | **3.0** | 3.5, **3.37** |
| `market`, 8 samples | 80.8 s | 66.0 | 23.8 s | 12.3, 12.5 | 3.40 | 5.3, 5.3 |
| `aerial`, 64 samples | 166 s | 152 | 46.5 s | 36.6, 34.5, 34.7 | 3.6 | 4.4, 4.1 |

All 20 images equal `ferry render`'s. `aerial` and `market` gain more than four times because 64 workers hold more replicas between them, and
each patch sees less. `waterfront`'s first frame spends 7.8 s before its preview, which more machines hardly shorten. On 16 machines `aerial` traced
0.1% of its paths twice with no fault; why was not looked into.

## The history checker

Eight artists for 290 s, through a fixed list of faults: power loss on workers, on either coordinator with its
etcd member, and on the whole farm; pauses; a coordinator cut off; a worker that its peers cannot hear; the farm
split in half; 15% packet loss; a worker and an etcd member back with empty disks; clocks three hours ahead and
two behind.

| Commit | Commands | Jobs | Images | Outcome |
|---|---|---|---|---|
| af03ce1 | 5,705 | 344 | 1,661 | **Broken:** under the clock that was ahead, finished jobs expired at once. No image was wrong |
| 9270383 | 5,388 | 330 | 1,649 | Nothing broken, of what could be judged |
| 0f354d6 | 5,315 | 335 | 1,667 | Nothing broken, of what could be judged |
| d9e121b | 5,569 | 334 | 1,680 | Nothing broken, of what could be judged |

The simulator has skewed clocks but no expiry, and one machine has expiry but one clock, so only this run
could find that.

**What can be judged here.** `check.py` prints "kept" for all ten rules, but the recorder sees only clients, so three
checks have nothing to look at and cannot fail: all of `nodes_recover`, the census of disks in `saved_data_stays`, and
the 30 s limit on resuming in `lost_regions_pause`. That copies were repaired is therefore the farm's own word, though
every scene did render afterwards with no new push. The first seven rules are judged in full. The 15 s limit on
`paused` is judged only if `check.py` is told of an outage, and for the four runs above it was not.

### After the data path was rewritten (912c52b)

18 workers, with `--most-in-a-mesh 8` so that they relay over the grid. The same load and kinds of fault, and also: a
worker and an etcd member back with old disks, a worker that nobody can hear, reordered and duplicated packets, a
worker destroyed for good, and nine workers cut off for 28 s as the outage. One run for each setting, and no others.

| Replicas | Commands | Jobs | Images | Clients killed | First `paused` | Outcome |
|---|---|---|---|---|---|---|
| `2%` | 5,214 | 314 | 1,687 | 441 | 4.8 s | Nothing broken, of what could be judged |
| Default | 5,509 | 421 | 1,824 | 374 | 5.2 s | Nothing broken, of what could be judged |

The 15 s limit was judged this time, on 62 and 84 statuses of unfinished jobs. The coordinators' logs show deputies at
work in both runs. Read by hand, in place of the checks that cannot see:

- No process ended by itself on the machines that were left; the destroyed one took its log with it. In the end the other
  17 workers and all three etcd members were up.
- The first `paused` reason named the nine workers. No job was seen `paused` from 2 s after the outage until the next
  partition, 28 s after it.
- Jobs also paused, and went on by themselves, in that partition, and when a worker was frozen 8 s after the other holder
  of two of a scene's regions had been destroyed.

Nobody read the disks.
