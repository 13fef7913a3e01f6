# A farm cannot move back to a location that was emptied

**Status:** open. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** Move the store from A to B, empty A, and move back. The store "lacks marker", and pushes exit 75. d44ac740 takes the push. A location that the farm has never used works.

**Found by.** An independent tester of the store and of backups.

**Cause.** `set_store` takes a former location as marked, so that an unmounted share is not taken for an empty one.

**Fix.** None yet.

**Test.** None yet. The steps above repeat it.

**Cost.** None.
