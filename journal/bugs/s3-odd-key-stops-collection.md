# One stray object with an odd key stops all collection in an S3 store

**Status:** open. **Kind:** hang. **Reproductions:** `specs/s3-odd-key-stops-collection`.

**How it showed.** With `@eaDir/...` beside a job's packs, the deletion gets 403 for ever, and later images stay. With `#notes`, another key is deleted, and the leader lists and deletes about 1,000 times a second, with no trouble shown.

**Found by.** An independent reviewer of d44ac740 who compared Ferry with outside specifications.

**Cause.** From reading the code: `target_of` does not escape keys that came from a listing. `StoreCollector::delete_images` goes round again with no pause or check of headway.

**Fix.** None has been tried.

**Test.** `system.leftovers.OnS3.test_an_object_with_an_odd_key_goes_with_the_image_that_it_is_beside`, which is marked as expected to fail.
