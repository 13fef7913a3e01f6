# One machine's slow disk held up every frame

**Status:** fixed. **Kind:** slowness. **Reproductions:** `grey/one_machines_disk_is_slow`.

**How it showed.** On 400 real workers, with one disk of 30 operations a second, drafts took up to 26 s for 3. The leader never named the machine.

**Found by.** A run on real machines. An independent tester found the cause.

**Cause.** A tile counts once both its keepers have synced it, so each frame ends with the slowest disk. A disk was judged only once a call had waited for 8 s.

**Fix.** [Waits make a disk suspect, and trials beside another decide](../half-alive-machines.md). The workers that share it then count as down.

**Test.** `simulator.HalfAlive.AMachineWithASlowDiskIsPutOut` and `simulator.AilingFarm`.

**Cost.** Trials of up to 128 small synced writes, only for a suspect and one other disk.
