# Proxies for texture pages slowed a farm of three

**Status:** fixed. **Kind:** slowness.

**How it showed.** The simulator's seed 1235, with three workers of 512 KB, was still at work when its time ran out at 1,067 s.

**Suspect.** Its servers declined calls for pages. With only two askers a proxy saves at most one copy of a page, and costs a hop and room in another cache.

**Fix.** No server declines among fewer than four workers. The seed then ended at 845 s, but that was luck: see [the cause](tiny-workers-outlast-the-simulator.md). `PageServer.NeverDeclinesAmongThreeWorkers` tests it.
Seed 1229, with twelve such workers, ran out of time too. Their caches hold five pages, which is less than a call, so no server with such a cache declines either. That seed now takes 61 minutes and 5 million events,
where it had not ended after 83 and 16 million.

Neither does anything for the [three other seeds](tiny-workers-outlast-the-simulator.md) that run out of time on such workers.
