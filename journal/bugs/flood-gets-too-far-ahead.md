# An artist who floods a simulated farm can get too far ahead of another

**Status:** open. **Kind:** unfair shares. **Reproductions:** `ferry_simulator --seed 9 --flood --faults none`.

**How it showed.** At 292 s, one artist had had 24 s of the farm too much while another waited. The check of `one_queue.patch` met that seed, and so could not tell whether its own bug was caught.

**Cause.** Not known.

**Changed.** An artist with more than 16 jobs in the queue no longer borrows for brief ones, and the seed now passes. That was one of three rules tried, of which two passed.
The violation came when the flood's queue may have been shorter, so this may only have moved it. The bug stays open, and dfd6089f shows it.
