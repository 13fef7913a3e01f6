# A finished image could not be fetched from slow disks

**Status:** fixed. **Kind:** hang. **Reproductions:** its tests, and a farm of two workers whose every read of a tile's file was delayed by 200 ms.

**How it showed.** A job of 800 x 600 finished on that farm, but `ferry wait` had no image after 150 s. It said that "the keepers of some tiles do not answer".

**Found by.** An independent tester of the fixes, on the real programs.

**Cause.** A keeper read up to 64 states for one answer, four at a time, which took 3.2 s. The gateway waited 3 s, threw the late answer away, and asked for the same again.
So it would never have ended. Behind that lay a second limit: a gateway gives a request 25 s in all, and the client only ever repeated the same batch.

**Fix.** A keeper answers for as many states as its disk has lately read in a second, and says how many are left, as it does for large states. Once both holders have missed the 3 s, the gateway waits 10 s.
If a batch fails all the same, the client asks for its tiles one at a time, and keeps each as it comes.

The image of that farm now comes in 63 s. With reads of 500 ms it came in 118 s, and with reads of 1.5 s one of 400 x 300 came in 196 s.

**Test.** `worker.FilmKeeperTest.AnswersForFewerStatesWhileItsDiskIsSlow`, `coordinator.GatewayTest.AKeeperThatTakesFiveSecondsOverEveryReadIsWaitedFor`
and `client.ImageAssembler.AsksForOneTileAtATimeIfTheFarmCannotGiveABatch`.

**Cost.** A batch that meets a failing coordinator is fetched in up to 64 small requests, and a client's patience begins anew after the batch. If both keepers of a tile are silent, the gateway says so after 25 s and not after 17.

**Attempts to break it.** An independent tester fetched an image of 640 x 480 from real workers whose reads of tiles took 250 ms. In mid-fetch it killed the leader twice, or paused it for 15 s, or killed it together with one of three workers.
The image was exact each time, and came in 38 to 49 s.
