# The doctor passed a standby that reached a former copy of the store

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none in the shared set.

**How it showed.** The store was copied to a new share at the same path, and the standby kept its mount. `doctor farm --strict` exited 0. Once that standby led, pushes exited 75, and a backup exited 0 but was not on the new share.

**Found by.** An independent tester of the operator's tools.

**Cause.** The copy has the marker, and the location's text was the same. [Only workers' puts](worker-puts-in-a-former-copy.md) were checked.

**Fix.** A coordinator that is asked about itself reads the probe, and the doctor compares them. It counts only probes that two rounds have found unchanged, so a write between two visits is no difference. Nothing says which copy is the right one, so a coordinator that leads before it is mended still makes its backups in its own, if that has all their data.

**Test.** `system.doctor_foresight.Findings`.

**Cost.** One small read of the store for each request to `/v1/coordinator` or `/metrics`, which waits a second for it at most.

**Attempts to break it.** An independent tester reports: 60 runs on a sound farm and some during moves gave no false alarm, and /metrics took 1 s with a hung store; a standby on a real former copy was not tried.
