# On real machines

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

## The history checker

Eight artists for 290 s, through a fixed list of faults: power loss on workers, on either coordinator with its
etcd member, and on the whole farm; pauses; a coordinator cut off; a worker that its peers cannot hear; the farm
split in half; 15% packet loss; a worker and an etcd member back with empty disks; clocks three hours ahead and
two behind.

| Commit | Commands | Jobs | Images | Outcome |
|---|---|---|---|---|
| af03ce1 | 5,705 | 344 | 1,661 | **Broken:** under the clock that was ahead, finished jobs expired at once. No image was wrong |
| 9270383 | 5,388 | 330 | 1,649 | All ten rules kept |
| 0f354d6 | 5,315 | 335 | 1,667 | All ten rules kept |
| d9e121b | 5,569 | 334 | 1,680 | All ten rules kept |

The simulator has skewed clocks but no expiry, and one machine has expiry but one clock, so only this run
could find that. The 15 s limit on `paused` was not judged here: the recorder must be told of an outage.
