# Every render layer has the fog

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `department/every_layer_has_the_fog`.

**How it showed.** With `*` held out, each layer still had the fog in front of the sky. Two layers added up to 1.79 times the beauty, and `objects` refused the name `fog`.

**Found by.** A lighting department's trial.

**Cause.** The fog on a camera ray belonged to the surface behind it, and the sky is no object.

**Fix.** The fog is [an object](../fog-as-an-object.md).

**Test.** `system.usd_fog_layers.FogLayers` and `FogLayersOnAFarm`, which fail with 0.2.0. `render.FogAndHoldouts.*` checks that a recorded job keeps its meaning.

**Cost.** The fog now glows in front of a holdout, unless it is held out too.
