# Fewer paths at first, and fewer messages

**Topic:** Rays between workers. **Question:** What shortens a new view on a farm of any shape? **Answer:** A home begins with a quarter as many paths out, and links that hurry send half as often. **Key number:** A simulated new view of `tavern` takes 4.3 s, down from 6.1, with a third fewer messages

**Date:** 2027-01-10. **Status:** in use. It has not run on real machines.

## The problem

A new view [runs at the limit of its machines' ports](trunks.md). Trunks help only where a machine has several workers. Two more things filled the ports in the simulator.

- **Homes started most of a draft at once.** Each could have 8,192 paths out, so three quarters of the frame left before any replica had arrived. Those paths made the most hops, and every retry of a returned ray paid toward a replica.
  About half of the replicas' bytes moved after 95% of the paths had started.
- **A working frame was urgent from its first ray,** since urgency is counted in paths. On 400 real workers a warm `fur` sent 790 messages a second from each, with four rays in a message.

## What a hop costs

Over the 21 real frames of a2928fd1, the workers' time in sockets is about 130 µs for a message, at its two ends together, and 10 ns for each byte of each leg. That was fitted by eye.

| For one hop | The floor | A draft of `tavern` | A warm `fur` |
|---|---|---|---|
| Messages | 0.004, in full batches | 0.08 | 0.25 |
| System calls, at a send, a receive and two waits for each message | 0.016 | 0.3 | 1 |
| Bytes on the network, with results | 110 to 210, with no relay | 395 | 200 |
| µs in sockets, with replicas and pages | 1.5 to 2.5 | 20 | 36 |

`perf` watched 16 of 48 real workers, with TLS, in a cold `tavern` on one overloaded machine. Of the loops' time, sending took 21%, receiving 9%, waiting 10%, encrypting 9%, unpacking batches 12% and starting turns 8%.
Most of that is paid for each message, and in the kernel. So the way to the floor is to send fewer messages, and no function was tuned.

## Figures

The runs are those of [trunks](trunks.md#figures), with a cold farm of 96 workers. Each cell has one seed, unless it shows two. Messages are in thousands.

| On the grid | `tavern`: seconds | Hops a path | Messages | `regatta`: seconds | Hops a path | Messages |
|---|---|---|---|---|---|---|
| Before | 6.06, 5.79 | 6.1 | 253 | 5.32, 5.60 | 5.3 | 265 |
| Only half the rate of messages | 5.83 | 6.1 | 183 | 5.43 | 5.2 | 208 |
| Only 2,048 paths out | 4.14 | 4.5 | 253 | 5.00 | 3.9 | 294 |
| Only 1,024 paths out, growing | 4.77 | 3.6 | 268 | 4.92 | 3.5 | 327 |
| **Half the rate, and 2,048 paths, growing** | **4.29** | 4.4 | 165 | **4.48** | 3.9 | 203 |

With three times the samples, `tavern` took 8.38 s before, 7.31 s with 1,024 paths that grow, and **6.54 s** as it is now.

**A final begins with more,** a 32nd of a worker's share, which in the frames above is under 2,048 paths. When it too began with 2,048, the guard's cold `waterfront` idled for 17% of its time and not 6%, and took 13.4 s and not 12.6.

**The gains do not multiply.** With trunks, half the rate and a fixed 2,048 paths, `tavern` took 4.15 s. The ports were then half idle.

| Outdoor drafts on 400 workers, with the model: cold, and twice more | Seconds | Messages in the last |
|---|---|---|
| Before | 2.14, 0.54, 0.37 | 111 |
| Half the rate, and 2,048 paths | 2.25, 0.53, 0.48 | 77 |
| That with trunks | 1.99, 0.49, 0.37 | 78 |

So drafts gain nothing here, and on the grid the third was slower. A real one takes 1.6 s, and the simulator does not show why.

In the guards, the finals send 27 to 52% fewer messages, and their seconds change by -6 to +2%.

## What lost

Each was tried by itself on the grid, against 6.06 and 5.32 s. 1cfd0504 has the switches for these and all the runs above, and `xrun.sh` there runs them.

| Seconds | `tavern` | `regatta` |
|---|---|---|
| Replicas at 0.4 times the price | 6.32 | 6.81 |
| At three times the price | 6.51 | 5.00 |
| No extra rent for the last long paths | 6.29 | 5.93 |
| One fetch at a time | 6.50 | 5.29 |
| No restraint on fetches in the first pass | 6.20 | 4.78 |
| The leader assigns replicas five times as often | 6.31 | 5.58 |
| Short turns are not spaced | 5.92 | 5.68 |
| Empty results are not sent | 5.89 | 5.38 |
| First send windows of a fifth the size | 4.45 | 5.17 |

The last gains what fewer paths do, and the two were not tried together. A quarter of the rate of messages cost `regatta` 0.6 s with trunks.

## What is left

- **A fifth of the workers do the tracing.** In `tavern` about 20 of 96 are over 60% busy, and the farm renders for a fifth of its time. A path that reaches a hot server stays there, since that server has the most replicas. So the frame still takes eight times its rendering.
- **A long queue is counted in rays,** at 8,192 or more. With rays seven times as dear, a least length of 512 took `tavern` from about 13 s to 10.5. It changed nothing with the usual rays.
  It is not in use, because workers that read regions from disk gain from long queues, and those were not measured.
- **Urgency is still counted in paths.** With the dearer rays, a quarter of the former rate halved the messages, and the time changed by -5 to +8%.
- **Fresh pages for trails** took 5 to 8% of two real frames. The chunks are huge pages already, and a frame that replaces its predecessor's spent 1%. So the cost is probably a virtual machine's first touch of memory, while the trails grow. Nothing was changed.
