# An artist who floods a simulated farm now and then gets too much of it

**Status:** open. **Kind:** broken promise. **Reproductions:** `ferry_simulator --flood`, with the seeds 91500001 and 91500030.

**How it showed.** In 2 of 40 seeds the flooding artist got 24 s of the farm ahead of another, whose job went on slowly. No image was
wrong. Of the same 40 seeds none failed at 50a9a74, and one, for another reason, before the last change to
[rests](endless-turn.md). Every change moves the seeds, so these figures do not show whether this is new.

**Cause.** Not found. No artist saw a job rest in either seed.

**Fix.** None was tried. A larger sweep of both versions would tell whether it is new. The lead to follow is that a toy job has too few
tiles to use its share, and that the flood's jobs hold the homes' credit.

**Test.** `simulator.Simulation.SharesTheFarmWithASmallJobBesideAFlood`, which is expected to fail. Any other violation fails it.

**Cost.** None.

**Attempts to break it.** None yet.
