# A sequence mixes two versions of a stage that is saved meanwhile

**Status:** open. **Kind:** wrong answer. **Reproductions:** `client/sequence_mixes_versions_of_its_source`.

**How it showed.** The animated stage is saved during `submit --frames 1-6`. Frame 1 is of the old version and frame 6 of the new, with no warning.

**Found by.** An independent tester of the clients and connectors.

**Cause.** From reading the code: `FrameScenes::of` and `render` read the source anew for each frame, and compare no stamps between frames.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.SavedMeanwhile.test_a_sequence_is_of_one_version_of_its_stage_or_stops`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.
