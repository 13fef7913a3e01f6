# A name such as `/forest[7]` stopped a sequence at the frame that hid it

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A shot that named it exited 2 there.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** [The roster](roster-lacks-some-names.md) did not divide a point instancer by its primvars of visibility.

**Fix.** It does, [at every frame](later-groups-of-instances-stop-a-sequence.md).

**Test.** `system.usd_off_frames.Names.test_a_shot_may_name_some_instances_of_a_hidden_instancer`.

**Cost.** An animated point instancer that has such primvars is divided twice.

**Attempts to break it.** None yet by anyone but its author.
