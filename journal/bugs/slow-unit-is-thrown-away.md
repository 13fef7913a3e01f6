# A slow unit was thrown away when it was nearly done

**Status:** fixed. **Kind:** hang. **Reproductions:** `ferry_simulator --seed 1235`.

**How it showed.** A frame on three tiny workers stood at 58% for 500 s, long after the last fault, while they traced 40% more paths than it has.

**Found by.** The simulator, once its scenes had hair and smoke.

**Cause.** A piece took about 50 s. After 30 s in which none ended, the leader blamed the tile's keeper and moved the tile, which lost the pieces of several minutes.

**Fix.** While pieces end and nobody reports trouble, the leader's patience is a third of the time since the job last got on, if that is over 30 s.

**Test.** `Simulation/MixedFaults.KeepThePromises/5`, unchanged.

**Cost.** In so slow a frame, a keeper that hangs without a word is found later.

**Attempts to break it.** None. The first guess was that thieves hoard pieces. Steals that were cut to a worker's memory changed nothing.
