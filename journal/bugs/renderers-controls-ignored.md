# Controls that only another renderer reads were ignored

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** A dome whose colour was Arnold's ramp or physical sky came out white, with a warning and exit 0. Arnold's mesh lights, atmosphere, light groups and
fisheye, Karma's lens shaders and RenderMan's lighting subsets were dropped with no word.

**Cause.** They are attributes and not prims or surfaces, so nothing looked at them.

**Fix.** Each is refused unless it has its idle value. The lists hold the controls that change a picture most, and are not complete: the renderers' schemas are not at hand.

**Test.** `system.usd_foreign_controls`, and `system.usd_visibility.Primvars`.
