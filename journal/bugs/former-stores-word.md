# After a move, the former store's word stood

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** While the new location could not be listed, scenes and jobs were `stored`, a push exited 0, and drains relied on it. A farm that moved back to a location that was not mounted marked the bare mount point.

**Found by.** An independent tester of the operator's tools, from the code.

**Cause.** A record's `is_stored` did not say of which store, and each move marked its location afresh.

**Fix.** Each move raises the farm's `store_number`, and a record vouches only under the same number. A leader that finds something lacking withdraws the record's word. The farm remembers the last 16 locations that it has marked, and marks none twice.

**Test.** `MovedStore.OneThatCannotBeListedIsNotSaidToHaveAnything` and `AFormerOneThatLacksItsMarkerIsNotTakenForEmpty`.

**Cost.** New fields in three records, whose defaults are right for older ones.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).
