# A small home shed the same rays again and again

**Status:** fixed. **Kind:** a hang. **Reproductions:** its test.

**How it showed.** On four tiny workers a job got nowhere for 150 s. One home shed its two pieces forty times each, with the same window, and their rays kept the other workers busy.

**Found by.** The simulator's seed 77, after a change to the price of replicas.

**Cause.** The window is halved once a round, and a round ends when enough credit has come home. The credit of a shed attempt never does, so a home that shed all its rays stayed in one round.

**Fix.** The round ends when a piece that has restarted is shed, so the window is cut again. The first fix counted all shed credit toward the round, which cut it twice for one crowding:
seeds 1229 and 1235 took 61 and 19 minutes with that, and 52 and 15 without.

**Test.** `HomeTest.AHomeThatShedsAgainAndAgainStartsFewerPathsEachTime`, which was seen to fail without the fix.

**Cost.** None.
