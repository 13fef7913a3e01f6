# A shot's fog was lit by a mesh light that the stage keeps out of volumes

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A cube with `MeshLightAPI` had `primvars:arnold:volume = 0`, in a stage with no volume. A shot added fog. The command exited 0, and the light had a halo. So did a light whose Karma `contribs` listed other lobes and left volumes out.

**Found by.** An independent tester of [the same for other lights](fog-ignores-a-lights-volume-controls.md).

**Cause.** The check looked for such a light among the shot's lights, and a plain mesh light is baked as a glowing surface. Karma's list was judged only where it excluded volumes by name.

**Fix.** A shot with fog is refused in both cases, by the control's name.

**Test.** Two tests of `system.usd_stand_ins.Fog`. The tester's own script showed the halo without the fix.

**Attempts to break it.** The tester who found it gave the mesh light's control as a primvar and as an input, and Karma's lobes as a short list and a long one. Each was refused.
