# 400 workers on real machines, by turns with 0.2.0

**Topic:** Measurements. **Question:** What do early copies, work sized in seconds, the light cache and the faster caster gain together on a real network? **Answer:** The runs have not been made yet. **Key number:** none

**Date:** 2027-01-10.

**The questions,** written before the machines were started. Each of these changes was measured on one machine or in the simulator, where a port costs nothing or is modelled. `wide` is the smallest size that has the studio's 400 workers.

1. How long do a cold frame, a new view, a relight and a draft take, beside 0.2.0 on the same machines?
2. What does the light cache's training and its handing over cost on 400 workers, and does `market` take 10 s with it?
3. What does a frozen machine cost, now that a home asks before it starts a piece again?
4. Where does the time go now?
