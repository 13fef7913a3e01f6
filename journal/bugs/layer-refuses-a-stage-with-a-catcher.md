# `ferry layer` refused every stage that has a shadow catcher

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** its test.

**How it showed.** On such a stage even the shot `{"spp": 3}` exited 2, and the message said that a layer cannot say `aovs`. No release had this.

**Found by.** An independent tester, who used the new layers with the older commands.

**Cause.** A shot gains the layer `shadow_catcher` when it is laid over its scene. The command compared such a shot with the one that it read back, which had not been laid.

**Fix.** The shot that is read back gains the layer too, as it does in a render.

**Test.** `system.shot_layers.Lights.test_a_stage_may_have_a_shadow_catcher`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** Another tester wrote layers with new lights, a camera and a crop, which gave the same bits. A change to the catchers or the layers was refused by name.
