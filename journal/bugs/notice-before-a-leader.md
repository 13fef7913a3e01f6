# A worker that had yet to hear a leader ignored its notice

**Status:** fixed. **Kind:** data loss. **Reproductions:** its test.

**How it showed.** Five of six workers were restarted and sent SIGTERM at once. They ended with no handover, and the regions that only they had went with their disks.

**Found by.** A reading of the promises, which had it as an exception.

**Cause.** `LeaderLink::give_notice` took a term of zero to mean that there was no farm. It only means that no plan has come yet, and the disk may be an old one.

**Fix.** The 10 s that a worker waits for a leader count from its start. So one that has no farm now takes up to 10 s from its start to end. SIGINT ends it at once.

**Test.** `Departures.WorkersWithNoticeThatHaveYetToHearALeaderHandOverToo`, which was seen to fail without the fix.

**Cost.** None.
