# `farm up` failed after a secure farm's secrets were renewed or deleted

**Status:** fixed. **Kind:** false refusal. **Reproductions:** none in the shared set.

**How it showed.** After `ferry secrets --hosts localhost,127.0.0.1` it stopped the farm and exited 1. After the manual's start from an empty folder it exited 2.

**Found by.** An independent tester of the operator's tools.

**Cause.** It made secrets only if the farm's token was missing from a readable `tokens`. A local farm's etcd has a random address, which the certificate must name.

**Fix.** It makes them if a file is missing, or the certificate lacks that address.

**Test.** `system.operators_slips.SecureLocalFarm`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Farm up started after each of four secrets was deleted and after a fresh ferry secrets, but not without ca.pem (farm-up-waits-in-vain).
