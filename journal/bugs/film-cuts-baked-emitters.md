# Light of over 1e15 from a baked emitter, a sky's texel or a very near lamp is cut

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A surface that is baked to glow at 1e18 shows as 1.1e15, with no error.

**Cause.** The film's integers hold no more for one contribution. [The check of a new shot](silent-limits.md) sees only the shot's own
numbers.

**Fix.** What is left to try is to give that check the brightest emitter and texel from the scene's index, or to fail a frame in which any
contribution was cut.

**Test.** `test_light_limits.Extremes.test_a_baked_emitter_that_the_film_cannot_hold_is_right_or_refused`, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.
