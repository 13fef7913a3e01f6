# A glowing pane lost the light beyond it at the last bounce

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none before its test (W8 of the ledger).

**How it showed.** At one bounce, a floor under a glowing pane lacked the share of the sky that light sampling leaves to the path.

**Cause.** After its last bounce a path has one credit, which went home with the glow, so it could not go on.

**Fix.** Such a path takes the glow or goes on, each half of the time and at twice the weight.

**Test.** `test_panes.Panes.test_a_glowing_pane_passes_the_light_beyond_it_at_the_last_bounce`, which was seen to fail without the fix.

**Cost.** A little noise at the last bounce on such panes.

**Attempts to break it.** None yet.
