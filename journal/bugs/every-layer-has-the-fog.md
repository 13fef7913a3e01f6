# Every render layer has the fog

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `department/every_layer_has_the_fog`.

**How it showed.** With `*` held out, each layer still had the fog in front of the sky. Two layers added up to 1.79 times the beauty, and `objects` refused the name `fog`.

**Found by.** A lighting department's trial.

**Cause.** The fog on a camera ray belonged to the surface behind it, and the sky is no object.

**Fix.** The fog is [an object](../fog-as-an-object.md).

**Test.** `system.usd_fog_layers.FogLayers` and `FogLayersOnAFarm`, which fail with 0.2.0. `render.FogAndHoldouts.*` checks that a recorded job keeps its meaning.

**Cost.** The fog now glows in front of a holdout, unless it is held out too.

**Attempts to break it.** A tester who had not written the fix split a Z-up set in fog into nine layers. It had glass, a pane, a cut-out, subsurface, smoke, a glowing mesh, two area lights and clipping planes. Colour, alpha, passes and expressions added up to within 2e-6, also with a clamp and with 0 or 1 bounces. Such layers were exact on a farm that lost two workers and its leader in mid-frame, and in a refinement that lost a worker. A job with fog and holdouts that 0.2.0 had paused gave 0.2.0's pixels on the upgraded farm. A print of 0.2.0 kept its pixels unless it held out or hid `*`, which now covers the fog.
