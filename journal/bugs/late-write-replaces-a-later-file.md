# A cancelled sequence's or a dead leader's upload replaced a later file in a bucket

**Status:** fixed. **Kind:** lost data. **Reproductions:** `core/cancelled_sequence_overwrites_a_later_one_in_a_bucket`, `operator/cancelled_sequence_replaces_a_later_file_in_a_bucket` and `operator/deposed_leaders_put_replaces_a_later_file`.

**How it showed.** The corrected sequence was `done`. Then the old upload landed, and the file had the old look for good.

**Found by.** The testers of the core and of the operator's tools. The dead leader's case was a caveat of the manual.

**Cause.** The writer asked etcd before the upload only, and nothing waited for it or fenced it.

**Fix.** A put has the condition that the object is the one that was judged, and a look waits for this process's own upload of that key. See [the decision](../one-last-writer.md).

The third script's stand-in for a bucket gives no tags and ignores conditions, so it [still shows the bug](late-write-to-a-bucket-without-conditions.md). The tests' stand-in keeps them, as Amazon's reference says and as SeaweedFS does.

**Test.** `system.last_writer.InABucket`.

**Cost.** One or two more requests for each frame.
