# An image with one copy was reported to have two

**Status:** fixed. **Kind:** wrong answer. **Reproduction:** `farm/one_copy_is_called_two`.

**How it showed.** An accepted frame lost one of its two large disks, and went on with one copy, as the manual says. Once it was done, `status` said
`copies: 2`, the doctor said "two of everything", and `wait` gave no warning. Yet 277 of its 625 tiles were on one disk, and the next lost worker took them.

**Found by.** A trial of faults, load and size at 98a71f27.

**Cause.** A job's `copies` was the number that the farm would give to new tiles, and not a count of anything. The doctor counted only the regions of
scenes. The leader's audit knew that the image needed repair, but no answer included what the audit had found.

**Fix.** `TileReports::audit` also counts the fewest copies of any tile, and every description of a job has that count, with `short_of_copies`.
An open job is counted when a client asks. A closed job has the count of its last audit, since to count thousands of images in one answer would hold up the
leader, and `counting_copies` says when that count is out of date. `status`, `wait`, the doctor, the page and the metrics all use those fields.

The same trial found that `wait` on a job that was cancelled by request said "was cancelled: N tiles have lost both their copies", as if that were why.
A cancelled job now lists its lost tiles, and does not give them as its reason.

**Test.** `ImageOnFullDisks` in the simulator, two cases of `JobTest`, and `test_an_image_with_one_copy_is_said_to_have_one_everywhere` of
`system.page_truth.Farm`, which was seen to fail without the fix.

**Attempts to break it.** An independent tester followed a finished job and a paused one through the loss and return of workers, with `--copies 3`, with two failure domains, with a store that went away, and through elections. `status`, `wait` and the doctor gave the true count, or said that it was being counted, with one exception. A new leader counts a store that has gone as a copy until its own first listing has failed. That is [now fixed](new-leader-counts-a-vanished-store.md).
