# A busy worker accepted connections more slowly than they came, and was put in quarantine

**Status:** fixed. **Kind:** hang. **Reproductions:** `tools/check_stand_in.py --size 1GB --shot market`, with 30 workers or more to a core.

**How it showed.** On 250 workers that were short of cores, hundreds of links to the two busiest workers broke. The leader said that those workers and their peers could not reach
each other, and took them out again and again. Nothing was recorded.

**Found by.** Runs of the stand-in, on hundreds of real workers.

**Cause.** A node accepted one connection in each turn of its loop, and a turn of a busy worker on a shared core took about a second. A link that waited to be accepted
filled its small buffer, stalled, and was dialled again, at the end of the same queue. So were the pings that should have cleared the worker.

**Fix.** The port on which nodes talk accepts up to 64 connections in a turn. The HTTP ports still accept one.

**Test.** `net.TcpTransportTest.ANodeWhoseTurnsAreLongAcceptsACrowdInAFewOfThem`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review found nothing. The sieges of an open and a secure farm passed on a very busy machine, and the test passed 500 times on two busy cores.
