# One machine's slow link held up every frame

**Status:** fixed. **Kind:** slowness. **Reproductions:** `grey/one_machines_link_is_slow`.

**How it showed.** On 400 real workers, with one link of 50 Mbit/s, drafts took up to 43 s for 3. A sound worker of another machine was put out.

**Found by.** A run on real machines. An independent tester found the causes.

**Cause.** Every frame has tiles and regions on every machine. [The gateways' test](crawling-worker-slows-every-frame.md) noticed only links under 6 Mbit/s, and then drained their
workers, whose open work and copies still crossed the link. A link that stalled could be blamed on either end.

**Fix.** [Waits make a link suspect, and trials beside another machine decide](../half-alive-machines.md). Its workers then count as down. No cut is blamed while one of its ends is on trial.

**Test.** `simulator.HalfAlive.AMachineWithASlowLinkIsPutOut`, and `NobodyIsPutOutThoughEveryPortIsOverloaded`. `simulator.LastingFault.AWorkerWhoseLinkCrawlsIsLeftOutUntilItIsMended`
now expects the worker to be down where it was `slow`, with the same fault and limits.

**Cost.** Trials of up to 4 MB, only for a suspect. Links within one host are no longer judged, and nor is a link while no other worker uses it.
