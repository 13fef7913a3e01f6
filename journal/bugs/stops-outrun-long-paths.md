# A job that is stopped more often than its longest path takes gets no further

**Status:** fixed. **Kind:** slowness under constant faults. **Reproductions:** the test below.

**How it showed.** A simulated frame with subsurface walks, on workers whose turns take 300 ms, was paused every 20 s. It stood at 78% for the last ten of forty stops. Such a frame ends, exact, once the stops do.

**Found by.** A second reader of the test `WorkUnderWay`, which had been given shots without walks after it failed.

**Cause.** A stop keeps the finished pixels, and drops every ray in flight. A walk that changes workers a hundred times takes over 20 s there, so its pixel starts again each time.

**Fix.** Workers [hold a job that stops](../holding-a-stopped-job.md), with its rays and attempts, for as long as no other job is traced.

**Test.** `simulator.WorkUnderWay.AddsUpThoughItsWalksOutlastTheTimeBetweenStops`, with eight timings.

**Cost.** A paused job keeps its memory on an idle farm.

**What is left.** A job that is stopped to make room for another still loses its rays. A scene is not stopped before one of its jobs has recorded some progress, or five minutes have passed.
