# A Z-up stage has the defaults of a Y-up one

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `department/sky_rotation_tips_a_z_up_horizon`, `department/fog_puts_out_a_z_up_sun`.

**How it showed.** A sky with a `rotation` of 180 had the ground overhead, and a fog of density 0.001 left 40% of the light. New skies lay on their sides, new lights pointed sideways, and a moved camera rolled.

**Found by.** A lighting department's trial.

**Cause.** A scene did not keep its axis, and every default of a shot was for +y.

**Fix.** A scene's [up axis](../up-axis.md) chooses the defaults.

**Test.** `system.usd_up_axis.UpAxis`, which compares a stage with its turned twin and fails with 0.2.0, and `render.ShotText.ASceneThatStatesNoAxisIsJudgedByItsCameraAndItsSky`.

**Cost.** A Z-up scene gets a new id when it is baked again. The axis of an earlier bake is a guess, which is wrong for some cameras that face along y.

**Attempts to break it.** A tester who had not written the fix compared a stage with its turned twin under 17 shots, with keyed cameras, skies and fog, plan views, doors and profiles. One differed, because [a stage's spot lost its own top](z-up-spot-loses-its-top.md). The tester also had 0.2.0 bake 22 stages with no sky, whose cameras were chosen to be hard to judge. Four Z-up ones were taken for Y-up, and so keep this bug until a shot gives `up_axis`. Two Y-up ones were taken for Z-up: one camera looked down by 80 degrees toward +z, and the other looked up by 10 degrees and rolled by 5. The guess now prefers +y for both, and the unit test has them.
