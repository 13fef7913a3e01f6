# The second run at the studio's size

**Topic:** Measurements. **Question:** How long does a frame of 1.5 TB take? **Answer:** What remains of the second run. **Key number:** 6 to 7 s with new lights

**Finding.** With 1.5 TB on 400 workers of four threads, new lights took 6 to 7 s, and the crops that were checked were exact.
**Date:** not recorded, but shortly before d44ac740. **Status:** a summary that was written just after the run. Its logs and statistics are lost.

The build was f43454ea. That is not a release, and this repository does not have the commit, so how it differs from d44ac740 is not known. The bench was `bench/main_job.py studio`, with memory caps enforced.

| Frame | Seconds | Aim |
|---|---|---|
| New lights | 7.1, 6.1, 5.8 | 6 |
| A new seed | 9.8, 8.8, 8.4 | 10 |
| On a cold farm | 20.9 | |
| New views | 12 to 24 | |
| `market` | 63 | |
| The leader's power cut late in a frame | 12.4 | |

The summary says that 16 crops of four pixels, of all 14 frames, were exact. It does not say whether that is 16 of each. The loss of a workers' machine was not tried.
The machines' kind, the network, and the samples of `market` are not recorded.

It also gives single runs at `wide-production`, whose build it does not name. Finals took 81 s (`regatta`), 86 (`tavern`), 193 (`fur`) and 199 (`cloud`), and working frames 17 to 30 (`grove` 6.8).
With a store, a frame with a quarter of the workers cut off took 71 s, and warm frames were about 25% slower than with none, on a network that was also worse.
