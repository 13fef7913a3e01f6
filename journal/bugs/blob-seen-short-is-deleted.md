# The collector deleted a needed blob that one listing saw incomplete

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** The coordinators were given a new location 8 s before the copy ended. They deleted the file that was being written, though a backup pinned it.

**Found by.** An independent tester of the operator's tools.

**Cause.** Fragments were deleted with no look at holds, pins or other copies.

**Fix.** A fragment goes only if the store has a whole copy, or the blob is garbage. One that is needed brings on another listing.

**Test.** `simulator.MovedStore.ABlobThatIsStillBeingCopiedIsNotDeleted`.

**Cost.** What is left of a forsaken upload stays as long as a stray does.

**Attempts to break it.** An independent tester reports: Moved a store with half of its objects cut short for 40 s, with no workers, through an election and a backup; nothing was deleted, and the image and the scene were exact afterwards.
