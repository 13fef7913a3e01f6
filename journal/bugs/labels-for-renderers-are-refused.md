# Some harmless attributes of other renderers were refused

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** `arnold:dcc_name`, `arnold:toon_id`, `arnold:motion_vector_source` and `omni:rtx:enableShadowTerminatorFix` each needed `--allow`. No real file that has one was found: Omniverse writes the last as a plain primvar, which was never refused.

**Found by.** An independent tester of the clients and the importers, as a lead.

**Cause.** They were not listed.

**Fix.** Three are harmless. The source of motion is accepted at its default, and with a closed shutter.

**Test.** `system.usd_foreign_controls.ForeignControls.test_labels_and_a_default_source_of_motion_are_not_refused`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
