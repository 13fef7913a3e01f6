# A worker whose link crawls slows every frame

**Status:** fixed. **Kind:** slowness. **Reproductions:** the test below.

**How it showed.** With 1 Mbit/s into one worker of four, frames took 6 to 12 times as long, and it was never called slow.

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it. 2% of a core, which they also named, did not reproduce.

**Cause.** `Speeds` measures threads, and this worker's are fast whenever they have work. Its heartbeats and pings are small enough to pass.

**Since then** [a rule that compares machines](slow-link-holds-up-every-frame.md) has replaced this fix.

**Fix.** While messages are late, gateways test the links (`LinkGauge`). A worker that crawls is treated as if it were being drained. With that link on a real farm, one frame took 17 s and the next five 1.1 to 1.4 s, as they had before the fault.

**Test.** `simulator.LastingFault.AWorkerWhoseLinkCrawlsIsLeftOutUntilItIsMended`, and `NobodyCrawlsOnANetworkThatIsSlowForAll`.

**Cost.** Nothing unless messages are late. Then each gateway exchanges 700 KB with each worker every 30 s, and on a large farm with four workers a second on average. A link of over about 6 Mbit/s is not noticed.

**Attempts to break it.** An independent tester of the farm tried the fixes of that area together, not this one alone.
