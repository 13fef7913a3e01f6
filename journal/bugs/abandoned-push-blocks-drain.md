# An abandoned push held up a drain

**Status:** fixed. **Kind:** hang. **Reproductions:** `promises/abandoned-push-blocks-drain`.

**How it showed.** After a push was killed half-way, a drain waited for its blobs, and would have done so for a day.

**Cause.** Such a scene is never repaired, yet its blobs counted as needed.

**Fix.** Until a scene is first held, its blobs are held as those of a bake are, and no drain waits for them. Nothing of it has
been confirmed, and it is held only on workers that are staying.

**Test.** `test_copies.Pushes.test_a_push_that_was_abandoned_holds_up_no_drain`, which was seen to fail without the fix.

**Cost.** A push that is resumed sends again what only the drained worker had.

**Attempts to break it.** An independent review read the change and ran the reproduction again, and found nothing.
