# A render pass that nobody named refused its stage

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `public/unused_render_pass_refused`.

**How it showed.** A stage with a `RenderPass` that holds out an object was refused, though its settings render the stage whole. With several `RenderSettings` and none named, the first was used with no word.

**Found by.** A review of public files.

**Cause.** Every pass in the stage was checked as if it had been asked for. Other renderers apply a pass only when a render names it.

**Fix.** Passes are not checked. A warning names the settings in use if the stage has several and names none.

**Test.** `system.usd_outputs.Outputs.test_a_pass_that_nobody_named_changes_nothing`, and `system.usd_effort.Choices` for the warning.

**Attempts to break it.** An independent tester tried a pass with a matte collection, and two settings of which the stage names neither. The first passed, and the second gave its warning.
