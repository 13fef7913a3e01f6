# A glowing pane lost the light beyond it at the last bounce

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none before its test (W8 of the ledger).

**How it showed.** At one bounce, a floor under a glowing pane lacked the share of the sky that light sampling leaves to the path.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** After its last bounce a path has one credit, which went home with the glow, so it could not go on.

**Fix.** Such a path takes the glow or goes on, each half of the time and at twice the weight.

**Test.** `test_panes.Panes.test_a_glowing_pane_passes_the_light_beyond_it_at_the_last_bounce`, which was seen to fail without the fix.

**Cost.** A little noise at the last bounce on such panes.

**Attempts to break it.** An independent review stacked up to 32 glowing panes. The weight doubled at each, so single pixels were 960 times too bright, and
a stack of 40 gave 0.84 of its light. A path now stays with a chance of one in n + 2, if it has crossed n panes, so that its weight grows only with the square of n. The
brightest pixel under 32 panes is then 1.6 times the truth. `test_panes.Panes.test_a_deep_stack_of_glowing_panes_converges_at_the_last_bounce` was seen to fail without that.
A second review stacked 1 to 300 panes of random glow and tint, some behind 300 clear ones. Each mean was within two standard errors of its closed form.
