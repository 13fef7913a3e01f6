# The doctor passed while an etcd member was dead

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `operator/doctor-passes-dead-member`.

**How it showed.** For up to 2 s after a member was stopped, `ferry doctor farm` passed, so a rolling restart could stop a second.

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** The coordinator reported what it had last seen. A member also answered clients during its trial, just before the gate
restarted it.

**Fix.** `/v1/coordinator` is answered only once each member that was up has been asked afresh. A member on trial listens on a
port that only the gate knows.

**Test.** `system.etcd_recovery.Doctor`, which was seen to fail without the fix.

**Cost.** The doctor and `/metrics` wait for one read from etcd: up to 3 s, once, when a member has just frozen.

**Attempts to break it.** An independent review reran the reproduction, and asked the doctor just after freezing a member. It
failed as it should, but [for wrong reasons](doctor-blames-standby.md), which is fixed.
