# A finished Cryptomatte lost its names, or could not be fetched

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/old-cryptomatte-cannot-be-fetched`, `client/removal-drops-matte-names`, `promises/manifest-lost-after-removal`.

**How it showed.** After `ferry remove`, the image came with no manifest and no warning. After a change to the index's
format, it did not come at all.

**Found by.** The independent reviews of 50a9a74 that covered the operator's tools and the clients and the promises.

**Cause.** `ImageAssembler` asked the leader to describe the scene, which needs a scene that is not removed and an index
that parses whole.

**Fix.** The client and the gateway read the names from the job's own index, which the farm keeps as long as the job.
`object_names_in` reads that one section, from an index of any version. If the index cannot be had, no file is written.

**Test.** `system.upgrade.LaterVersion` (`test_a_cryptomatte_keeps_its_names_when_its_scene_is_removed` and
`test_a_new_format_of_index_costs_only_a_push_of_each_scene`). Without the fix the first failed, and
the second never ended.

**Cost.** Fetching an image with a Cryptomatte downloads its scene's index.

**Attempts to break it.** An independent review found two new bugs in the fix. A viewer may not download blobs, so could
no longer fetch an image with a Cryptomatte. A new client on a farm of 50a9a74 waited for the names for ever, since it
could not check the index. A client that cannot have the index now takes the manifest from the image's first band.
`system.security.Tokens` (`test_a_viewer_fetches_a_cryptomatte_with_its_names`) was seen to fail without that. The old
farm was tried by hand. A viewer still could not fetch [one that was too wide for a band](viewer-cannot-fetch-wide-cryptomatte.md).
