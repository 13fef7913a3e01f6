# One holdout uncovers a stage's hidden cards

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `department/holdout_unhides_the_stages_cards`.

**How it showed.** A shot with one item in `objects` showed the bounce cards that the stage hides from the camera. An item in `materials` cleared tinted glass, `aovs` dropped the render variables, and `"illuminates": ["!fog"]` dropped a light's link.

**Found by.** A lighting department's trial.

**Cause.** An importer keeps those settings in the scene's own shot, and a shot's list replaced the scene's.

**Fix.** A shot's lists are [laid over the scene's](../a-shot-drops-nothing.md), unless `replaces` names them.

**Test.** `system.usd_laid_shots.*`, which fail with 0.2.0, and `render.ShotText.OneTextCanBeLaidOverAnother`.

**Cost.** A file that counted on its list to drop the scene's needs `replaces`. The print of a still ends in `printed`.

**Attempts to break it.** A tester who had not written the fix laid `objects`, `materials`, `emitters`, `groups`, `aovs`, links and `replaces` over a stage that had a hidden card, a matte, tinted glass, a link and three render variables. The images from `submit`, `live`, Python and the HTTP API equalled those of `render`. All but `live`'s were rendered while workers and the leader were killed. A shot file of 0.2.0 gave its former pixels once it had `replaces`. Each malformed `replaces` was refused with its place. `--aovs`, and `blockers` in a change to a light, still replace the scene's list, as the manual says.
