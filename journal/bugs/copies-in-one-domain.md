# New work was acknowledged with both copies in one failure domain

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/one-domain-acknowledged`, `promises/copies-in-one-domain`.

**How it showed.** With one of two racks off, a push and a submit succeeded with no warning. The scene then went with the other
rack's disks.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and the promises.

**Cause.** `Membership` took the farm to have one domain whenever only one could write.

**Fix.** A farm that knows two domains refuses new scenes and jobs until two can write, as it does for workers. What it has
acknowledged goes on in one, and clients are then told of one copy.

**Test.** `coordinator.Membership.AFarmThatKnowsTwoDomainsTakesNothingNewInOne`, which was seen to fail without the fix. The
simulator no longer excuses one domain for a scene or a shot that is acknowledged. In return it lets a lone domain refuse new
work, as it did a lone worker.

**Cost.** A farm of two domains refuses new work with 75 while one is down. `ferry forget` its workers to go on with the other.

**Attempts to break it.** A sweep of the simulator found that one broken link could put the only worker of a domain in quarantine, and
so stop all new work (`--seed 11001633 --wrangler`). The other end is now chosen.

An independent review ran `coordinator/one-domain-acknowledged` again, and read `is_down_to_one`. It excuses only new work that is
refused for too few workers while one domain is left, and that work must still finish once another joins.
