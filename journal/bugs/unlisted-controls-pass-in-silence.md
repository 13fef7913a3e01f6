# Other renderers' controls that are on none of Ferry's lists are dropped in silence

**Status:** open. **Kind:** wrong answer. **Reproductions:** `render/unknown_controls_pass_in_silence`, `known/foreign_exposure_ignored`.

**How it showed.** Arnold's `exposure` on a camera or a light, its `color`, `sss`, `transmission`, `max_bounces` and `subdiv_type`, and RenderMan's `emissionFocus` change no bit, and get no warning. It is what remains of [an earlier bug](renderers-controls-ignored.md).

**Found by.** An independent reviewer of d44ac740 who covered the renderer.

**Cause.** From reading the code: `FOREIGN_CONTROLS` and `shot/camera.py` list what is refused, and not what is harmless. Meshes have no such list for subdivision.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.OtherRenderers.test_arnolds_exposure_is_drawn_or_refused` and `system.usd_mixed_features.OtherRenderers.test_rendermans_emission_focus_is_drawn_or_refused`, which are marked as expected to fail.
