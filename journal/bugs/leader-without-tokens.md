# One coordinator's bad `tokens` file shut out every client

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/leader-without-tokens`.

**How it showed.** A leader whose file could not be read refused every request, and went on leading. A standby whose disk hung
before its first request had no tokens at all.

**Found by.** The independent review of 50a9a74 that covered the coordinator.

**Cause.** A failed reading replaced the good one, and the reading at the start was thrown away.

**Fix.** `TokenCache` starts with that reading, and keeps the last good one through a failure as through a hang. The log says so.
Revocations still arrive, from the other coordinators.

A file that has been removed from a sound folder is taken for an order, and still admits nobody.

**Test.** `coordinator.TokenCache.KeepsTheTokensThatItBeganWithWhileTheFileCannotBeRead`.

**Cost.** None. A token that is issued meanwhile is refused at that coordinator, with the reason, until its file is mended.

**Attempts to break it.** An independent review filled the file of both coordinators with nonsense. A known token still worked,
and a revoked one did not.
