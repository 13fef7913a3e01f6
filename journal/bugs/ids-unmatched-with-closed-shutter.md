# With a closed shutter, instances are not matched by their `ids`

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/ids_unmatched_with_closed_shutter`.

**How it showed.** Between two samples whose `ids` differ in order, an instance is drawn halfway to another.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `PointInstancer` matches samples by `ids` only in `_samples_within`, which it calls only if the shutter is open.

**Fix.** None has been tried.

**Test.** `system.usd_changing_sizes.Geometry.test_instances_are_matched_by_their_ids_with_a_closed_shutter`, which is marked as expected to fail.
