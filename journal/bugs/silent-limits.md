# A lamp shone through a near shade, and very bright light was cut

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/silent-limits`.

**How it showed.** A point light shone through a shade 0.05 from it, as seen from 1,000 away. A sun of 1e18 gave 0.007 of its light. The
limit on panes is in [another entry](clamp-dims-view-through-panes.md).

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** A shadow ray stopped short of a lamp by 1/16,384 of its distance. The film's integers hold 1.1e15 for one contribution.

**Fix.** The ray stops short by a few roundings of its two ends. A new shot is refused, with the light's place in it, if a sky, a sun or an
area light is over 1e13 after the exposure. Shots that are on record are read as before. That check cannot see a baked emitter, a sky's
texels, or how near a lamp is to a surface, so [those are checked as rays find them](film-cuts-baked-emitters.md).

**Test.** `test_light_limits.Extremes.test_a_shade_close_to_a_distant_bulb_blocks_it` and
`test_a_light_that_the_film_cannot_hold_is_refused`, which were seen to fail without the fix.

**Cost.** Such a shot must lower its light or its exposure.

**Attempts to break it.** An independent review reran the script. It found that [glTF's emitters were cut at
1e9](film-cuts-baked-emitters.md), and fixed that with the rest of that entry. The schema cannot express this refusal, so `test_shots` holds
its brightest lights to the schema under a low exposure. It had excused the refusal of any shot, until another review tightened it.
