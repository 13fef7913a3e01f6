# Drains trusted a store that came back from an outage with older contents

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** The share failed, and returned from a replica that lacked the last push. The scene stayed `stored`, two drains exited 0, and it went with those disks.

**Found by.** An independent tester of the operator's tools.

**Cause.** The catalog was listed only at an election, hourly, or on request.

**Fix.** The leader reads its probe back before it writes the next. If that is older, or could not be read, the store counts as no copy, and nothing is collected, until a new listing has ended. A first fix listed after every outage that the leader saw. It missed a failover of 3 s, and added to the load of a store that was only busy. A drain within 10 s of such a failover can still trust the store.

**Test.** `simulator.StoredMeansStored.AStoreThatComesBackFromAnOutageWithLessIsFilledAgain`.

**Cost.** One listing for each outage, and one read every 10 s.

**Attempts to break it.** An independent tester reports: It held for a replica with an older probe, but one with the latest probe lost a scene to two drains (drain-trusts-a-lagging-replica).
