# A stranger could use up etcd's descriptors

**Status:** fixed. **Kind:** security. **Reproductions:** S4 of `known/ledger.md`.

**How it showed.** Connections that never finished a handshake took all of each member's descriptors. A coordinator that was
restarted could then not reach etcd, and the farm had no leader.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** etcd 3.4 sets no limit on such connections.

**Fix.** With secrets, etcd listens on loopback. The warden holds both of the member's ports with a `GuardingRelay`, which passes
a connection on only once it has shown the farm's certificate. Strangers compete for 256 seats.

**Test.** `system.etcd_recovery.Strangers`, whose test of silent connections was seen to fail without the fix.

**Cost.** With secrets, etcd's traffic takes one more hop and is encrypted twice, and its log names 127.0.0.1 for every peer. A
user of the member's own machine [can still reach the inner ports](local-user-reaches-etcds-own-ports.md).

**Attempts to break it.** An independent review killed, froze, wiped and cut off members behind the relay, and killed and froze
the warden alone. It found [two faults with frozen processes](frozen-warden-keeps-ports.md), which are fixed. It made no new
attack as a stranger.
