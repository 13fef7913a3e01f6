# `./run sanitize all` failed for reasons of the tests' own

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none but the tests.

**How it showed.** The thread sanitizer made reports in every bake on a farm and at the end of `ferry live`. Some tests timed out or failed under either sanitizer.

**Found by.** A developer, who ran the tests under both sanitizers on a busy machine.

**Cause and fix.** None was a fault of the ordinary program.

| What showed | Cause | Fix |
|---|---|---|
| Races on the items of `BakeRound`'s queue | oneTBB reuses the queue's pages within its library, where the sanitizer cannot see one thread give a page up and another take it. | Under that sanitizer the pages come from the heap that it watches. |
| An unlock of an unlocked mutex in `JobChain::close` | The sanitizer does not know `pthread_mutex_clocklock`. | Under it, that call is made with `pthread_mutex_timedlock`. |
| A race on a cached patch of a subdivision surface, in `usd_studio.FromBlender` | OpenSubdiv counts the owners of a patch down in its own code, where the sanitizer cannot see it. | A suppression names that one function. One command gave 69 reports in 25 runs before, and none in 50 after. |
| `pipeline.Examples` failed with a report from within oneTBB | It runs the program in a bare environment, which named no suppressions. | That build of the program knows where they are. |
| `farm_bake.Interrupted` timed out | A sanitized push holds over its `--memory` of 64 MB as it starts, so it was refused, and each test waited five minutes for its chunks. | Bakes that have a tight `--memory` get 512 MB more under a sanitizer, here and in `farm_bake.Bounded` and `usd_studio.LargerThanMemory`. The test fails at once if its push ends. |
| `full_disks.SmallDisks` and `shots.Shots` timed out | The system tests' own limit of 15 minutes overruled the hour that `tests/sanitizers/run.sh` asks for. | Their limit is four times as long under a sanitizer. |
| `farm_stalls.Caps` waited five minutes in vain | Its jobs were ending steadily, one in 25 s, under the thread sanitizer. | The usual limit of `wait_until` is four times as long there too. |
| A worker crashed once in `malloc_trim`, in `readers.BulkCopies` | By the stack, two threads made the first call at once. A sanitizer replaces `malloc`, so the C library had not yet set up its heap, which it does without a lock. | `main` makes the first call. A program of only two such threads crashed in 61 of 150 runs without that, and in none with it. The test was not run again. |
| `etcd_members.OldDisk` failed once | That run's message was not kept. One of its tests starts two members together with a grace of a second, and fails in any build if the first is slower to start by that much, as a delay of two seconds showed. | The second is started when the first is at the gate. |

**Test.** Those tests. Nothing was added to the unfit tests.

**Cost.** None. Without a sanitizer, every limit is as it was.

**Attempts to break it.** A second reader went through each change to a test. Without a sanitizer, no assertion, limit or workload differs, and the stalled witness's test only orders two starts.
