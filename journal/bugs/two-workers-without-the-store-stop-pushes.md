# Two workers that cannot reach the store stop pushes

**Status:** open. **Kind:** hang. **Reproductions:** `durability/two_workers_without_the_store_stop_pushes`.

**How it showed.** With two of six cut off, every push exits 75, "the store takes nothing", and no job becomes `done`. With one, the others do its part.

**Found by.** An independent reviewer of d44ac740 who covered durability.

**Cause.** From reading the code: `StoreFiller::assign` and `FilmLedger::storer_of` choose only among a blob's two holders, and nothing makes a copy on a worker that reaches the store.

**Fix.** None has been tried.

**Test.** `system.s3_refusals.SomeNodes.test_others_store_for_two_workers_that_cannot`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.
