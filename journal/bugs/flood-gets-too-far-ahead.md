# An artist who floods a simulated farm can get too far ahead of another

**Status:** open. **Kind:** unfair shares. **Reproductions:** `ferry_simulator --seed 9 --flood --faults none`.

**How it showed.** At 292 s, one artist had had 24 s of the farm too much while another waited. The check of `one_queue.patch` met that seed, and so could not tell whether its own bug was caught.

**Cause.** Not known.
