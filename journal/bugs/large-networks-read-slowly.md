# A large network took minutes to read

**Status:** fixed. **Kind:** hang.

**Symptom.** A material of 12,000 nodes was refused, as it should be, but only after 579 s. One of 1,000 took 9 s under the profiler.

**Cause.** Each connection has the payloads above its target loaded. A material is loaded whole, which walks all its prims, so the time grew as the square of the nodes.

**Fix.** `Stage.find` does not load a material again for one of its own nodes. `test_usd_networks.py` has a network past the limit.
