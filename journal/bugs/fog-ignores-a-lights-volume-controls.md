# A shot's fog was lit by a light that the stage keeps out of volumes

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A light had `arnold:volume = 0` in a stage with no volume. A shot added fog, and the light had a halo.

**Found by.** An independent tester of [idle controls](idle-controls-are-refused.md).

**Cause.** The control passed since it had nothing to act on, and the scene kept no trace of it.

**Fix.** The scene's shot records each such control with its light, as it records [stand-ins](shot-shows-a-stand-in.md). A shot that has fog and that light is refused by the control's name. A link could express a factor of 0, but not one of 0.5, nor the settings' controls.

**Test.** `system.usd_stand_ins.Fog`, whose first test was seen to fail without the fix.

**Cost.** To keep such a light out of fog takes both `--allow arnold:volume` and `"illuminates": ["!fog"]`.

**Attempts to break it.** An independent tester put such controls on a group, in instances, in a point instancer, on a dome and at one time only, and gave the shot keyed fog, edited and removed lights, and a print. Each was refused by name. A plain mesh light was not, which is [another bug](fog-ignores-a-mesh-lights-controls.md).
