# The workers of two machines that could not reach each other took turns in quarantine, and jobs paused

**Status:** fixed. **Kind:** hang. **Reproductions:** `grey/two_machines_cannot_reach_each_other`, `grey/two_machines_are_cut_from_two_others`.

**How it showed.** On 400 real workers a final took 107 s for 17. The leader put out one worker a second, and took each back 4 s later. With two machines cut from two others,
jobs were paused for regions with "no copy", though every copy was on its disk.

**Found by.** A run on real machines. An independent tester found the causes.

**Cause.** One worker was blamed at a time, and the next porter inherited its dead trunk. A quarantine ended after 4 s unless the worker reported a silent peer, which on a large farm
it did only after 10 s. And nothing asked whether a worker had a last copy.

**Fix.** [A machine goes out whole](../half-alive-machines.md), and a worker comes back only once it has reached its accusers. One that has a last copy stays up until it has handed that over.
A link that carries nothing for a second is probed, so the verdict comes after about 3 s on a farm of any size.

**Test.** `simulator.HalfAlive.OneOfTwoMachinesThatCannotReachEachOtherIsPutOut`, `TwoMachinesThatAreCutFromTwoOthersHandOverTheirLastCopies` and `coordinator.CutMachines`.

**Cost.** A fault of one worker takes its housemates out too, for 4 s.

**Attempts to break it.** The simulator found two faults of the first version. Four workers of which no two could reach each other changed places for ever. And a worker whose link to the
leader was slow never had the third trial that it needed to come back (`ferry_simulator --seed 1066`).
