# A damaged page in the store could stop a job for good

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --store --janitor --seed 16`, at 69958a9c.

**How it showed.** A job stood at 0%, since "a texture page could not be fetched". The farm reported no trouble with its store, so nothing mended the texture, and the job did not pause for a push.

**Cause.** A block from the store was checked only against the first page that it was wanted for. Another page then failed on the disk, and the block was dropped and fetched again, for the same first page.

**Fix.** A block must have every page that waits for it intact.

**Test.** `worker.PartialTextures.DoubtsTheStoreForADamagedPageThatIsWantedAfterASoundOne`, which was seen to fail without the fix.

**Cost.** A checksum for each such page.
