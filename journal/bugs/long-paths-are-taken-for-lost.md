# Long paths are taken for lost, and then slow the recovery from a real loss

**Status:** open. **Kind:** lost time. **Reproductions:** none but two frames on [400 real workers](../wide-runs.md). It has no test yet.

**How it showed.** With no fault, 351 pieces of a final of `regatta` started again after 12 s of silence, and its first preview came after 76 s of 80. A final of `tavern` restarted 74, and then lost a machine
with 65% done. Its last twentieth took 42 s. Crops of both images were exact.

**The likely cause,** from the code alone. A path through fur or skin may hop for many seconds and send its home nothing, and in mid-frame each hop waits up to half a second for two batches. The home cannot tell that from a loss.
When the late results come, `Home::note_lateness` raises the job's least patience to twice what has run out, so to 24 s or more. That also replaces the 1 s for which the home would wait after a real loss. Why
the preview was so late is not known, since the rays of a first pass do not wait for batches.

**What it cannot do.** Only the piece's unfinished pixels are traced again, and its patience doubles at each such restart, up to 2^20 times. So the restarts end once the patience is longer than the silence. A worker's death
resets that doubling, but not what the job has learnt. No number of these restarts fails a job, and results under an old ticket are ignored, so no pixel changes.

**A fix** would have a long path send its home an empty result every so many hops, or make such paths urgent.
