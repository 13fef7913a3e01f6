# Panes counted as scatterings, and so were clamped and used up bounces

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/clamp-dims-view-through-panes`, `render/silent-limits`; three furnaces with deep stacks of sheets.

**How it showed.** Through two panes a lamp of 85.9 was 2.7 with a clamp of 3, and black at one bounce. Light through 255 panes was dropped.
Furnaces with deep stacks of sheets were 3 to 24% low.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** A crossing counted as no scattering only for a path that competed with light sampling, and only until it next scattered. Each
crossing used a bounce, and the count had eight bits. So the furnaces were cut short: the loss was real, and was the shot's limit on
bounces, spent on crossings.

**Fix.** Every path counts its panes apart, up to 65,280. They are never scatterings for the clamp or the roulette. A crossing uses a bounce
only if its landing may also cast a shadow ray or give light, since a path has credit for only so many of those. The camera's first hit has
a credit of its own.

**Test.** `test_panes.Panes.test_panes_use_no_bounces_and_are_not_clamped`, `test_any_number_of_panes_pass_the_sun` and
`test_a_deep_stack_of_panes_loses_nothing_in_a_furnace`, which were seen to fail without the fix.

**Cost.** A path starts with one more credit, so a home has 6% fewer paths out at 8 bounces. Rays have changed on the wire. Paths through
panes are longer than pbrt's at the same depth.

**Attempts to break it.** An independent review reran the scripts. It rendered 1,500 panes between two mirrors, in regions of 4 KB on four
workers of 48 MB, with and without fog and with two workers killed in mid-frame. It also made random scenes that are mostly stacks of panes,
some glowing, with 0 to 255 bounces: 60 on a farm and 100 with both compilers. Every frame finished with equal bits, but [a worker went over
its cap](panes-swell-a-turn.md). The changed sizes in `ray_record_test` are still exact.
