# A name such as `/forest[7]` is refused at frames whose primvars do not set it apart

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A point instancer's primvar of visibility is animated. A shot that names a group of its instances exits 2 at a frame that has no such group.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** A group is named after its first instance, so each frame has names of its own.

**Fix.** The roster divides the instances at every sample of those primvars, with NumPy, and also those of an instancer within an instance or another instancer.

**Test.** `system.usd_off_frames.Names.test_a_shot_may_name_instances_that_differ_only_later`, and the one after it.

**Cost.** Each frame that is read takes about 11 ms for each sample of such a primvar on a million instances.

**Attempts to break it.** An independent tester reports: A shot that names two groups of two different frames rendered all three frames, where 1e0a95e1 refused.
