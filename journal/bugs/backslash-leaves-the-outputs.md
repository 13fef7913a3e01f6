# A backslash in a pattern led out of a bucket's prefix

**Status:** fixed. **Kind:** security. **Reproductions:** `operator/backslash_escapes_the_outputs_in_a_bucket`.

**How it showed.** `--write '..\other\c.#.exr'` replaced another show's object on SeaweedFS.

**Found by.** The tester of the operator's tools.

**Cause.** That server divides a key at a backslash too, and resolves the `..`.

**Fix.** A submit refuses a backslash, a name of only dots and spaces, and the prefix of the farm's own drafts. In a bucket, such a frame of an older sequence fails. Percent signs were tried too, and stay within the prefix.

**Test.** `system.output_access.Owners.test_in_a_bucket` and `Shares.test_a_name_that_some_share_would_misread_is_refused`.

**Cost.** None.
