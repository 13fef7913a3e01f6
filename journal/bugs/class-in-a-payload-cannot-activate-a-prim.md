# A class within a payload cannot switch a prim on

**Status:** open. **Kind:** wrong picture. **Reproductions:** `fixes2/loans_that_the_walk_passes_over`.

**How it showed.** A prim's asset says `active = false`, and its class, which is within another prim's payload, says `active = true`. USD draws the prim. Ferry leaves it out, with exit 0.

**Found by.** An independent tester of [the fix for such classes](prim-lacks-its-opinions-in-another-payload.md).

**Cause.** The walk lists only active prims, and loads what a prim borrows only when it reaches that prim.

**Fix.** None has been tried yet. `units_under` and the walk would have to list the inactive prims that borrow. Meanwhile, bring the class in by a reference.

**Test.** `system.usd_borrowing`, marked as expected to fail.
