# A revoked token still worked at some coordinators

**Status:** fixed. **Kind:** security. **Reproductions:** `security/linked-tokens`, S5 of `known/ledger.md`.

**How it showed.** `ferry token revoke` replaced a linked `tokens` file and left the shared one as it was. A coordinator whose
copy was old, or whose disk hung, also went on taking the token.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** The file was renamed over the path as given. And each coordinator's own file was its only source.

**Fix.** The link is resolved first. A revocation leaves a line in the file, and `RevocationList` passes those lines among the
coordinators through etcd, every second. A coordinator serves only `/v1/coordinator` and its page until it has read that list
once. What remains is that one running coordinator must be able to read the new file, and that a standby that is cut off from etcd
hears of it only when the cut ends.

**Test.** `system.hardening.Revocations`, which was seen to fail without the fix, and
`coordinator.TokenStore.RevokesInTheFileThatALinkNames`.

**Cost.** Each coordinator of a farm with secrets reads from etcd once a second, and each revoked token keeps a key there for
good. `tokens` has lines `DIGEST revoked`, which an older coordinator cannot read, so upgrade the coordinators before revoking
with this version. Restoring an old file no longer brings a token back.

**Attempts to break it.** An independent review revoked 149 of 150 tokens while an etcd member was frozen, put the old file back,
and restarted the whole farm. Both coordinators refused the 149 and took the other. It found that the reading of the list each
second helped to [keep etcd's timeouts short](slow-writes-prompt-reads.md), which is fixed.
