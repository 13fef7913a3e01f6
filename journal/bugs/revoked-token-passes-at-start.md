# A coordinator that has just started serves a revoked token

**Status:** fixed. **Kind:** security. **Reproductions:** `coordinator/revoked_token_passes_at_start`.

**How it showed.** A request's head came before the coordinator had read the revocations from etcd, and its body afterwards. The job was accepted.

**Found by.** An independent tester of the coordinator.

**Cause.** The token was judged at the head, and the list's freshness at the body.

**Fix.** `HttpServer` asks both once the body has come, the freshness first. So a token that is revoked during a slow request is refused too.

**Test.** `system.late_revocation.LateRevocation`.

**Cost.** One more SHA-256 of the token for each request.

**Attempts to break it.** None yet by anyone but its author.
