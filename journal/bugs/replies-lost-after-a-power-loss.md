# A push crawled after a coordinator's machine had lost power

**Status:** fixed. **Kind:** hang. **Reproductions:** `ferry_simulator --seed 94000179 --janitor`.

**How it showed.** Two minutes after every fault had healed, a push to 20 workers was still sending a blob or two every ten seconds.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** Replies travel on the worker's own link to the gateway. A machine that loses power resets no connection, so each worker's idle link still
seemed sound, and its first reply to the restarted gateway was lost on it. Each worker so cost one whole timeout. On a real farm that needs a fixed
`--gateway-port`. It was not run on one.

**Fix.** Calls are numbered upward from a random start, so a worker can see that a caller is a new process. `CallerWatch` then drops the old link before
the reply is sent.

**Test.** `simulator.Stalls.NoUploadTimesOutAfterTheGatewaysHaveLostPower`, which was seen to fail without the fix. It once allowed the push 5 s, but over 24 seeds a sound push takes
3.1 to 5.5 s, before and after later changes alike, and those moved its own seed to 5.3 s. It now requires that no upload fails or takes 3 s, and that the push takes less than one timeout.

A second reader judged the new test as strict about this bug. With `CallerWatch::note_call` made to do nothing, each of its three checks fails by itself: the push takes over 10 s, one upload fails, and one takes 6.7 s.
It also sees a single lost reply to an upload, however quick the push. It is looser only about a push that takes 5 to 10 s for some other reason.

**Cost.** None.

**Attempts to break it.** An independent review ran the seed again, and 60 new ones with blackouts, lost leaders and `--janitor`. On a real farm with fixed gateway ports it killed and restarted one coordinator or both during
each of eight pushes. Each push took under 5 s, and each image was exact. It tried no real power loss.
