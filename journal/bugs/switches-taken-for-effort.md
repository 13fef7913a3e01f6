# Controls that turn something off are taken for measures of effort

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/one_geometry_sample_is_blurred`.

**How it showed.** A card with one of Karma's geometry samples was 1.50 wide with its blur, and not 0.5. Arnold's one key, Karma's "No Velocity Blur", a light with no samples,
`GI_diffuse_samples = 0`, an imager on a driver and `omni:rtx:skip` also changed no bit, and exited 0.

**Found by.** A trial of public files.

**Cause.** The list of harmless controls had wildcards such as `*[sS]amples*`, `enable_*`, `hider:*` and `driver*`, and took no notice of values.

**Fix.** The list names its controls, and the switches have rules. A count that Ferry does not know is effort only above one. A shape whose only motion is turned off is drawn sharp.
See [the decision](../switches-and-idle-controls.md).

**Test.** `system.usd_switches.Blur`, and `NothingToActOn.test_settings_that_wildcards_took_for_effort_are_refused`. They fail on 98a71f27.

**Cost.** A measure of effort that is on no list is now refused, until `--allow` names it.

**Attempts to break it.** An independent tester tried five switches of blur on a shape, its parent, an instance and the settings, and eighteen switches of the settings. A switch within a prototype depended on the order of the instances, which is [now fixed](controls-judged-by-part-of-the-stage.md).
