# Light of over 1e15 from a baked emitter, a sky's texel or a very near lamp was cut

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A lamp of 1e18 lit a floor too dimly, with no error. A glTF surface that glowed at 9e14 showed as 1e9.

**Found by.** An independent reviewer, in an attempt to break [another fix](silent-limits.md).

**Cause.** The film's integers hold 1.1e15 for one contribution, and [the check of a new shot](silent-limits.md) sees only the shot's own
numbers. The glTF importer also cut an emitter's strength at 1e9.

**Fix.** A contribution of over 1e15 fails the frame, with the reason and no image. The exception is a firefly from a source of 1e9 or less,
which is still cut: it has counted a million times over, and is noise at any value. glTF's emitters may reach 1e24, as USD's may.

**Test.** `test_light_limits.LightThatNoShotStates` and `TooMuchLightOnAFarm`, all of which were seen to fail without the fix.

**Cost.** The refusal comes when a ray finds the light. So `ferry render` exits with 2, but a farm has accepted the job by then, and it fails
with exit 1. A shadow ray is judged before it is known to arrive.

**Attempts to break it.** The exception, the exit code and the early judgement were bugs too. See [film-cuts-fireflies](film-cuts-fireflies.md) and
[bad-input-exits-1-on-a-farm](bad-input-exits-1-on-a-farm.md).

The importers' fuzzers count any refusal of a baked scene as a finding. They allow this one, since it depends on the shot, but the
scene must then render under an exposure of 1e-30.
