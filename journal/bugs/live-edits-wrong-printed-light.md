# `ferry live` changed or deleted the wrong light of a printed shot

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/live_edits_wrong_printed_light`.

**How it showed.** At a frame where one printed light is off, an edit went to its neighbour in the file.

**Found by.** An independent tester of the clients.

**Cause.** The page's indices were those of the shot, and were used in the file's list.

**Fix.** Laying a shot also says where the file states each light, and every edit goes through `StatedLights`. A light that the print lacks is added to it, with its checksums.

**Test.** `live.LightEdits.ReachTheChosenLightAloneAtEveryFrameAndKeepEveryComment`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
