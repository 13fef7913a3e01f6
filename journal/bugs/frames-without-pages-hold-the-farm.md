# Frames that waited for a failing store's texture pages held up those that needed none

**Status:** fixed. **Kind:** hang. **Reproductions:** `core/frames_without_pages_hold_the_farm`.

**How it showed.** The store went down while 24 frames on new workers needed its pages. Three small frames of scenes that the workers had took 50, 38 and 149 s. They now take 3 to 4 s.

**Found by.** An independent tester of the core.

**Cause.** A job with no progress cannot be preempted, and kept its place for 60 s, and twice as long each time. So the wait grew with the outage.

**Fix.** While the store fails, a job that loses rays and finishes no piece rests after 5 s if there are others, for three minutes or until the store works. Both times double, so a job that is only slow still ends.
A first fix rested such jobs only while another lacked a place. A tiny frame then had a place beside fifteen of them, and no sample after 200 s. By the code, their unfinished pieces keep the homes' room.

**Test.** `coordinator.StallWatchInAnOutage`.

**Cost.** During an outage, a sound job that loses rays and finishes no piece for 5 s may rest needlessly.

**Attempts to break it.** An independent tester reports: Reran its script and froze workers under five sound frames in an outage, which held; frames went on resting for 160 s after the workers with their pages were back (rest-outlasts-the-pages-return).
