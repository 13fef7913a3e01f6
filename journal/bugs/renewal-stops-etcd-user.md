# The manual's renewal of the certificate stopped coordinators that have `--etcd-user`

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `operator/renewal_stops_coordinators_with_etcd_user`.

**How it showed.** They exited 2, since the private key was not the certificate's.

**Found by.** An independent tester of the operator's tools.

**Cause.** A renewal draws a new key, and the recipe did not copy `etcd-client.pem`, which is a certificate for it too.

**Fix.** The recipe names that file.

**Test.** None: only the manual changed.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
