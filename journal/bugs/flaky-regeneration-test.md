# The test of a harbor that is generated again failed now and then

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none but the test.

**How it showed.** `test_a_harbor_that_is_generated_again_takes_no_more_disk` once found 100 MB on the disks, and not 79.

**Found by.** Repeated runs of the tests.

**Cause.** The test adds three workers, which soon start to copy their share of the scene. It assumed that `ferry generate` ends first.

**Fix.** If no move has begun, every copy must be as it was. Otherwise only the new workers may have gained any. In both cases there may be no
new blob, and no part may have been made again.

**Test.** That one. It was also run with a pause that lets the moves begin.

**Cost.** None.

**Attempts to break it.** An independent review, by reading, found the replacement looser once moves have begun. It now checks sizes and the number of
copies too. A second review found that it still could not tell a surplus copy on a new worker from a move. Now no more regions may be new on a
worker than the leader has said that it moves, and the test waits until the copies are back to their old total, apart from the prototypes and masks that every worker needs.
