# Slow name lookups kept a farm from coming together

**Status:** fixed. **Kind:** hang. **Reproductions:** `worker/slow-name-lookups`.

**How it showed.** With lookups of 1 s, 3 of 12 workers were up after 90 s, and the leader kept changing.

**Found by.** The independent review of 50a9a74 that covered the worker.

**Cause.** All lookups shared one thread, and each link that timed out in the queue added another lookup to it.

**Fix.** `NameCache` makes one lookup at a time for each name, and up to 64 in all. It remembers answers, and uses an old one
while it asks again. A link that was made on an answer that proves out of date is broken and made again.

**Test.** `net.NameCacheTest`.

**Cost.** A host that has moved is first tried at its old address.

**Attempts to break it.** An independent review allowed only one lookup at a time, and had a failed lookup erase the old answer. Each
made one of the two tests fail.
