# A prim that was relocated out of a payload was missing

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/prim_relocated_out_of_a_payload_is_missing`.

**How it showed.** A cup was relocated from a room's payload into a hand. The picture lacked it, with exit 0 and no warning. A prim that inherited or specialized a class within a payload lacked the class's opinions in the same way.

**Found by.** An independent tester of the clients. Trying each other kind of arc showed the classes.

**Cause.** Payloads are loaded as the walk reaches them. USD gives a prim opinions from a payload that is not above it only if the payload is loaded when the prim is composed, and does not compose the prim again when it is.

**Fix.** Before a prim is used, the payloads that it borrows from are loaded, and it is composed again if it would gain anything (`composition/borrowing.py`). Such a prim is a unit of its own, as a payload is.
Blind edits then showed that USD's key for instances leaves out relocates, so a part that was relocated out of one instance was in all its copies or in none, by the order of loading. Such a prim is no longer an instance.

**Test.** `system.usd_borrowing`, whose tests of relocates and classes were seen to fail without the fix.

**Cost.** Overrides under an instance that a part is relocated out of now apply, and its geometry is stored apart. Payloads that lend stay loaded. On a stage that has payloads, each prim's index is looked at twice more. A borrower within an instance has the whole stage composed again, once for each payload that it needs.

**Attempts to break it.** Of an independent tester's 62 stages, 52 equalled USD's flattening. Opinions were still lost through a class of a class, from an inactive lender, on a subset, and where the class activates the prim.
All four are fixed (`fixes2/loans_that_the_walk_passes_over`, and the two `fixes2/class_of_a_class` scripts).
