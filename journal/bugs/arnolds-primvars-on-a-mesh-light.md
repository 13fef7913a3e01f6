# Arnold's controls on a mesh light of UsdLux's were passed over in silence

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A mesh with `MeshLightAPI` and `primvars:arnold:light:intensity` had the brightness of its `inputs:intensity`, and the command exited 0. In Arnold the primvar wins.

**Found by.** The developer of Arnold's mesh lights, in the source of arnold-usd.

**Cause.** Every control under `arnold:light:` was listed as harmless, since it seemed to wait for the switch `arnold:light`, which was refused. Arnold also applies those controls with no switch.

**Fix.** Each is read or refused as the same control is on any other light.

**Test.** `system.usd_arnold_lights.MeshLights.test_its_primvars_overrule_those_of_a_mesh_light_of_usds`.

**Cost.** None.
