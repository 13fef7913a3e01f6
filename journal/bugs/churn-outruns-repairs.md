# On starved workers, a frame can take minutes while one of eight is replaced every 3 s

**Status:** open. **Kind:** slowness. **Reproductions:** `tools/check_store.py --spp 24`, on a machine with a load of 100 to 150, where a worker gets about a quarter of a core.

**How it showed.** The ten-minute trial failed. A frame of 5 to 7 s took 344 s, and the tool waits for 300. One other took 119 s, and the rest 12 to 16 s. No image was wrong.

**Cause.** Not proven. The logs show regions being lost again before their repairs end. A job stops while any of its regions is fetched, and each stop discards the paths in flight.

**Tried.** Fetching eight small blobs at once, and not two. That trial passed, with every image exact, but its six frames took 32 to 285 s. That is no evidence of a gain, so the change was dropped.

**With cores of its own.** At 676f7797, on the same machine with the farm at a higher priority, the trial passed. Its 17 frames were exact, but took 18 to 107 s, where one with no fault takes 4.

**Bakes starve too.** In ten minutes of such churn, [the history checker](../history-checker.md#a-store-and-backups) had 1,413 small jobs, and every image was exact. But `ferry generate` found "no room for a task" on workers of 128 MB: 11 succeeded, 17 exited 75, and one outlasted its 150 s.

**Letting the job go on.** Under this churn four frames cast 1.1 to 1.8 times their rays. In a build whose jobs went on for 10 s, while the rays for a lost region waited at their homes, two cast 1.3 and 2.0 times. An eighth of their paths were untraceable, probably since `PageFetcher::ask_more` gives up a page that has no server. That is no gain, so the change was dropped.

**Keeping what is under way.** A stop now [loses only the pixels that have a path in flight](../work-under-way.md), and a newcomer's deal loses nothing. In one short trial of each on eight shared cores, three frames took 15 to 44 s,
and two without that took 12 and 80 s. One with no fault takes 5 s, so the stops still cost much.

**In the simulator** the job need not stop at all. On eight workers of one thread, with a store, no region was ever waited for:

| A turn takes | The frame, with no fault | Under this churn |
|---|---|---|
| 20 ms | 6 s | 16 s, and 1.6 times its rays |
| 60 ms | Not measured | 49% after 90 s, and 4 times its rays |
| 150 ms | 39 s | 16% after 300 s, and 12 times its rays |

A home has thousands of paths open at once, and each loss starts their unfinished pixels again. So few pieces end within the 24 s that their home lives, and a home takes its open pieces with it.
Real workers trace far more paths a second than these, so this may be only part of the real cause.

**Test.** `simulator.ConstantChurn.AtMostTriplesTheTimeOfAFrame`, which is marked as expected to fail. The frame must end once the churn does.

**With [roll calls](../roll-call.md)** that frame had 8% after 120 s, and 5.5 times its rays. Retries were twice its paths, so most of the waste is pieces that die with their homes or keepers. With no fault a piece takes 10 to 25 s there.

**Next.** Let the hits that lack such a page wait too. Have a piece's finished pixels outlive its home and its keeper.
