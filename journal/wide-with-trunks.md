# 400 workers with trunks and a slow start, by turns with 0.2.0

**Topic:** Measurements. **Question:** What do trunks, a slow start, the cheaper path and a frame that does not wait for its pilot gain together on a real network? **Answer:** Not yet measured. **Key number:** None yet

**Date:** 2027-01-10.

**The questions,** written before the machines were started. [Trunks](trunks.md) are meant for ports that are at their limit, and one machine has no such ports, so their gain is so far only simulated. `wide` is the smallest size that has the studio's 400 workers.

1. Is a new production view sooner than with 0.2.0 on the same machines, and is its picture exact?
2. How much of the cheaper path shows in a warm frame, with a new seed and with the same?
