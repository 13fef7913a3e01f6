# Losses a few seconds apart destroy a scene

**Status:** fixed. **Kind:** lost data.

**How it showed.** Workers were replaced one at a time, 7 s apart, and a scene lost regions at the second, though a repair took 1 to 3 s.

**Cause.** Regions and finished tiles waited 10 s for a worker to come back. With two copies, every repair is of a last copy.

**Fix.** They wait only as long as a process takes to restart, and a repair is undone if the worker returns ([last-copies](../last-copies.md)).

**Test.** `simulator.OldImages.*`, and `system.copies.Churn`.

**Cost.** A worker that is away for 1.5 to 10 s has that many seconds of copying done for it, and deleted again.
