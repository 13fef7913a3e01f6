# A ray that had hit a light which the shot lacks killed a worker

**Status:** fixed. **Kind:** crash. **Reproductions:** `known/forged_light_hit_kills_worker`.

**How it showed.** One such ray from a peer gave SIGSEGV in `Lights::surface`.

**Found by.** The fuzzer of rays, and then an independent tester on a real farm.

**Cause.** A peer's ray was checked by hand, apart from the list of its fields. Nothing checked a light's number, a walk's leg, or that a place was finite.

**Fix.** Each check now stands under its field in `ray_record.cpp`, and runs only if that field was sent. Numbers that name a region, a primitive or an instance are still checked where they are looked up: only the holder of a region can, and a tracer also makes errands of its own from a peer's hit.
The fuzzer now decodes a ray to change it, since no change of bytes sets a field that was left out, and it serves texture pages.

**Test.** `worker.APeersRay`.

**Cost.** A few comparisons for each ray that arrives.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).
