# Deleting one of a print's twin lights froze the rest

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/printed_twin_lights_freeze`.

**How it showed.** The other instances' lanterns stayed where they were at the frame of the print.

**Found by.** An independent tester of the clients.

**Cause.** Twins were numbered by their places, so each was compared with its neighbour's checksums.

**Fix.** Instanced lights have ids. Twins that were printed with none are matched to their checksums by their values.

**Test.** `render.ShotText.TwinsThatWerePrintedWithNoIdsFollowTheSceneThoughOneIsDeleted`, and `test_every_door.py`.

**Cost.** A stage with instanced lights bakes to another id.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
