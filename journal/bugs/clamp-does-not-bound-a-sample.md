# One sample's indirect light could add more than `clamp`

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests.

**How it showed.** `clamp` was promised to be the most that one sample's indirect light may add. In a glowing box with 7 bounces and a clamp
of 0.1, a sample added up to 1.2. And a lamp behind a dark pane was clamped before the pane had dimmed it, so samples far under the limit lost half of their light.

**Found by.** An independent reviewer, in an attempt to break [another fix](clamp-charges-blocked-light.md).

**Cause.** [The fix of a worse bug](clamp-charges-blocked-light.md) clamped each contribution by itself, when its ray was made.

**Fix.** Indirect light is marked with its sample, and summed by sample in integers, at the home or in the reference loop. When a piece is
complete, each sample that is over the limit is scaled down to it, and any other is added with every bit (`render/film/indirect_clamp.h`). Credit, retries and tile states
are as they were.

The other way is to let the path carry what is left of the limit, and wait for its shadow rays. A shadow ray would then carry the next ray and the
fog's shadow ray through every queue, every parked hit and the wire, and bring them back from wherever it ended. That is more state, and twice the waiting.

**Test.** In `test_lighting_controls.Fireflies`, `test_a_clamp_limits_the_sum_of_a_samples_indirect_light_and_nothing_else` is back as it was, and now also wants equal bits under the limit.
It, `test_a_clamp_judges_a_lamp_by_what_gets_through_a_dark_pane` and `test_a_clamp_bounds_the_sum_of_all_groups_and_passes_in_fog` were seen to fail without the fix.
`worker.Attempt.ClampsEachSampleOnceThoughItsPixelIsTracedAgain` covers a retry. A third of the simulator's shots now have a clamp.

**Cost.** A clamped shot's pixels, rays and results have changed. A ray is 4 bytes longer in memory, and a clamped shot's indirect shadow ray 2 to 5 on the wire.
A home keeps 48 bytes for each path of an open piece, 48 more for each further light group, and 96 more with passes. That comes out of the same
budget as its pixels' sums, so a clamped shot with many groups has fewer paths in flight. In a foggy room at 16 bounces, on four workers of 48 MB with no replicas,
results took twice the bytes and the frame 12% more CPU, or 31% with 17 groups and passes. That was one run, on a busy machine. No worker passed 34 MB.
On an idle machine, a clamped frame of the harbor takes [44% longer on a farm](../speed-by-version.md#what-the-correctness-fixes-cost).

**Attempts to break it.** An independent review refined 24 random clamped scenes on four workers of 48 MB, which were killed and paused in mid-frame. They had crops, panes, fog,
every layer, up to 14 light groups and up to 20,000 samples, and pieces were stolen and retried. Each had the bits of one machine, and no worker was seen over 36 MB. Without the clamp by sample the kernel probe is
another. The older test is as strict as it first was, and the planted loss of credit changed only in its context.

In its author's own runs, 120 random scenes, all clamped, had equal bits on one machine and on farms, and 150 with no clamp had the bits of b4660598.
In 1,130 simulations no image differed.
