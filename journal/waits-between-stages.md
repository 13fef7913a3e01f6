# The waits between a job's stages

**Topic:** Sharing the farm. **Question:** Which of a job's waits can go? **Answer:** A warm frame starts beside its pilot, and the light cache goes down its tree in small chunks. **Key number:** 400 simulated workers begin the frame 0.35 s after the training, down from 0.46

**Date:** 2027-01-10. **Status:** in use. Neither change has run on real machines.

## The problem

[On 400 real workers](wide-beside-the-release.md) every final waited 0.4 to 1 s for its pilot, with the farm all but idle. So did a draft whose view's cost was near the limit for a pilot. A frame with a light cache idled for a fifth of its time.

## A frame beside its pilot

Both stages are in the lineup, the pilot first. The workers already let an urgent job's rays overtake, and the later stage takes over the lights that the pilot has built.

The frame starts at once only if the same workers have traced its view, and no other camera since, with under one hop a path. It must also be alone, since otherwise the wait idles nobody.

**Wrong guess: that any warm view would do.** A frame whose paths mostly hop fills the network's queues, which know no priority. Hence the rule about hops.

| The model, one run each: the frame; its pilot, in seconds | The frame waits | Beside |
|---|---|---|
| `waterfront` again, with a light cache and 7 samples, on 400 workers | 1.37; 0.07 | 1.34; 0.17 |
| `waterfront` again, on 128 workers with textures | Not measured | 2.56; 0.11 |
| `market` again, at two hops a path, on 64 workers | 6.69; 0.15 | 6.70; **1.10** |

**The aim of a first picture no later was missed by a tenth of a second.** The simulated pilot takes a sixth of a real one's time, so the model cannot show the gain, which should be the real pilot's 0.4 to 0.5 s. The real delay to the picture may be larger too.

To let each worker start once its own part of the pilot is done was not built. A pilot has 40 tiles, so 360 of 400 workers would start at once, even on a cold farm.

## The light cache's way down the tree

A worker passes a chunk on only when it has all of it, and the tree is nine deep.

| From the training's last ray until all 400 workers trace the frame: cold; warm | Seconds |
|---|---|
| One chunk of 1 MB at a time | 0.46; 0.46 |
| Up to eight of those | 0.44; 0.47 |
| **Four of 128 KB** | 0.33; 0.36 |

The limit is about 0.15 s. **The aim of 10 s for a cached `market` is missed.** These changes should take 0.1 s off its 12 to 13 s, and 0.5 s more if it is repeated and hops little.
The cache was ready after 2.9 s there, of which about 2 s were the training and the fold. The frame's samples depend on the table, so they cannot be traced meanwhile.

## A draft's fixed costs

`ferry explain` of a draft on 400 real workers, at 98a71f27, has them ready 0.1 s after the submit, and the job done after 1.1 s. The client added 0.3 s. On six local workers a job cost each about 7 ms to build its sky's tables, which was the largest fixed cost in a profile.
So the start is not where a draft's time goes. Its workers waited for rays for 52% of the time, while one hot server did twice the mean's work. **The aim of 0.7 s is missed,** and nothing here but the pilot's wait shortens a draft.
