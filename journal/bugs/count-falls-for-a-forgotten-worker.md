# A count fell after etcd had gone back to before a worker joined

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 95180325 --wrangler --workers 5 --faults etcd-rewind`.

**How it showed.** With every worker running, a tile that had shown 36 samples showed none, a tenth of a second after the records were taken back.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** A new leader answers as soon as every worker that it knows has reported. The restored etcd did not know the newest worker.

**Fix.** While etcd is known to have gone back in time, a new leader waits the whole 3 s for reports.

**Test.** `simulator.Stalls.ALeaderWhoseEtcdWentBackInTimeWaitsForWorkersThatItDoesNotKnow`, which was seen to fail without the fix.

**Cost.** Taking back records takes up to 6 s more.

**Attempts to break it.** An independent review ran the seed again, and 150 new ones with rewinds, killed leaders and `--wrangler`. All passed. By reading, a farm whose etcd has not gone back waits no longer than before.
