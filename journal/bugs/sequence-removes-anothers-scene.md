# A sequence removed an older version that somebody else had pushed

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/sequence_removes_anothers_older_scene`.

**How it showed.** An operator pushed frame 1 of an animation, and later gave its name to another scene. An artist's sequence had the same scene as its first frame, and removed it once that was written. A submit by its id then exited 2.

**Found by.** The tester of the operator's tools.

**Cause.** A sequence removed any scene of its frames that had no name, with an operator's rights, on the client's word that it was pushed for that frame.

**Fix.** A scene's standing records that it was published, which is any push that is not for a job. `SpentScenes` frees no scene that was published, that another artist has pushed too, or that is another artist's. The mark also protects scenes on a farm with no tokens, where nobody has a name.

**Test.** `system.sequence_keys.OthersScenes`, which fails without the fix.

**Cost.** If two artists with tokens send the same animation at once, its frames' scenes stay as older versions do: for a day, or ten minutes in a crowd. A scene that 0.3.0 took has no mark, so without tokens it is not protected once it loses its name.
