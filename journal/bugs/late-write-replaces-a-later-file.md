# A cancelled sequence's or a dead leader's upload replaced a later file in a bucket

**Status:** fixed. **Kind:** lost data. **Reproductions:** `core/cancelled_sequence_overwrites_a_later_one_in_a_bucket`, `operator/cancelled_sequence_replaces_a_later_file_in_a_bucket` and `operator/deposed_leaders_put_replaces_a_later_file`.

**How it showed.** The corrected sequence was `done`. Then the old upload landed, and the file had the old look for good.

**Found by.** The testers of the core and of the operator's tools. The dead leader's case was a caveat of the manual.

**Cause.** The writer asked etcd before the upload only, and nothing waited for it or fenced it.

**Fix.** A put has the condition that the object is the one that was judged, and a look waits for this process's own upload of that key. See [the decision](../one-last-writer.md).

The third script's stand-in for a bucket ignores conditions, as some servers do. So a file whose path was in hand at an election, or whose put was given up, is also kept and watched for 15 minutes. It is put back if an earlier rank appears. That is a repair, with [a limit](late-write-to-a-bucket-without-conditions.md).

**Test.** `system.last_writer.InABucket`.

**Cost.** One or two more requests for each frame, and about 200 looks at each file that is watched.
