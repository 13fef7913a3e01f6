# One damaged ray could fail its job as too bright

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `./run fuzz 600`, in the fuzzer of rays.

**How it showed.** A ray whose light had been changed to a huge number made its worker fail the whole job, and blame the shot.

**Found by.** The fuzzers.

**Cause.** [The refusal of light that the film cannot hold](film-cuts-baked-emitters.md) was final at once, though it depends on a ray's
state. So was the refusal of solids that lie too deep.

**Fix.** Both are treated as a ray that contradicts its scene is. Its home traces the attempt again, and refuses the job only at the tenth time.

**Test.** `worker.BundleTracer.ARayThatArrivesTooBrightIsTracedAgainBeforeItsJobIsRefused`. The fuzzer's input was seen to fail without the fix.
`system.light_limits.TooMuchLightOnAFarm` shows that a job which is really too bright is still refused.

**Cost.** Such a job is refused about 6 s later.

**Attempts to break it.** An independent review gave five real workers a frame that was too bright everywhere, one with a single bright
speck, and one with solids that lay too deep, each alone and beside an endless job. All six were refused with their reasons, in 7 to 10 s,
and no worker was left in trouble.

A later run of the fuzzer found one more such refusal, of a ray that claims to have crossed too many panes. It is now treated alike
(`ARayThatArrivesWithTooManyPanesDoesNotFailItsJob`, seen to fail without that).

**It came back with [typed rays](../typed-rays.md),** before any release. A role, a lobe or a kind of hit that does not exist was bad input, and so final. `fuzz.rays` found it. They are
now impossible rays, which `protocol.RayRecord.RefusesAHitThatNoPathCanHave` holds.
