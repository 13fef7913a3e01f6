# A link broke although its peer was reading steadily

**Status:** fixed. **Kind:** hang. **Reproductions:** `tools/check_stand_in.py --size 1GB --shot market`, with 30 workers or more to a core.

**How it showed.** On 250 workers with no fault, links timed out several times a second, though no loop was ever 2 s late. Each break told every worker that rays were lost,
which began [the collapse of a thousand workers](thousand-workers-lose-their-pages.md).

**Found by.** Runs of the stand-in, on hundreds of real workers.

**Cause.** The dialler set `TCP_USER_TIMEOUT` to 4 s. Linux (seen on 6.18) applies that to a peer that keeps reading, if its window is smaller than what was written at once.
A small worker's window is 4 KB at first. A dozen lines of Python show it: a reader that empties such a buffer twice a second is cut off after 4.3 s.

**Fix.** The dialler no longer sets the option. Twice a second it asks the kernel how much each busy link's peer has acknowledged, and fails a link that has got no further
for 4 s. That also replaces the timer that each write set, and the one for dialling. Time is counted in these sweeps, since with TLS a worker whose own loop was 5 s late
failed its handshakes, and was put in quarantine for that.

**Test.** `net.TcpTransportTest.KeepsItsLinkToAPeerThatReadsSlowlyThroughASmallWindow`
and `net.KeyedTransportTest.AHandshakeOutlastsALongTurnOfTheDiallersOwnLoop`, which were seen to fail without the fix.

**Cost.** A link to a peer that is cut off or frozen breaks after 4 to 5 s, and not after 4.

**Attempts to break it.** An independent review found nothing. It cut a worker of a real farm off for 34 s, froze workers for up to 18 s, and ran the tests of stalled links 24 times on two busy cores.
