# The layers of light groups come and go within a sequence

**Status:** open. **Kind:** wrong answer. **Reproductions:** `user/layers_come_and_go`.

**How it showed.** A light that is switched by its visibility has its group's layer only in the frames where it shows. So has a mesh light whose intensity goes to 0.

**Found by.** An independent reviewer of d44ac740 who did a lighter's work from start to finish.

**Cause.** From reading the code: `Context.note_lights_under` notes that there are hidden lights, but not their groups.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.FromFrameToFrame.test_a_hidden_lights_group_keeps_its_layer`, which is marked as expected to fail.
