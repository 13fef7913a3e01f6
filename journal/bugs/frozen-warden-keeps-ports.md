# A frozen warden kept its member from starting again

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** With secrets, a member's two processes were frozen, and etcd was then killed. Every restart exited, since its
address was in use. And while etcd alone was frozen, its warden kept every connection that was made to it.

**Found by.** An independent reviewer, in an attempt to break [another fix](etcd-seal-misses-rollbacks.md).

**Cause.** A frozen warden could not see that etcd had ended, and still held both ports. The relay had no time limit once a client
had shown its certificate.

**Fix.** The kernel sends the warden SIGCONT when etcd ends. The relay's limit of 10 s covers etcd's side of the handshake too.

**Test.** Both tests of `system.etcd_recovery.FrozenWithSecrets`, which were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review froze both processes and killed each in turn, froze the warden and stopped etcd with SIGTERM, and left the
warden frozen alone. Both ended within a second and the member started again. With the warden alone frozen, the farm answered and the doctor named the member.
