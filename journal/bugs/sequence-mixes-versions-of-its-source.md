# A sequence mixes two versions of a stage that is saved meanwhile

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/sequence_mixes_versions_of_its_source`.

**How it showed.** The animated stage is saved during `submit --frames 1-6`. Frame 1 is of the old version and frame 6 of the new, with no warning.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The source was read anew for each frame, and nothing compared the readings.

**Fix.** `FileVersions` keeps the size and the time of writing of every file that a sequence has read, USD's layers among them, and checks them all after each reading. A change ends the command with exit 2.

**Test.** `system.usd_shots_in_motion.SavedMeanwhile.test_a_sequence_is_of_one_version_of_its_stage_or_stops`, and `base.SourceVersions.*`.

**Cost.** A save stops a sequence that is still being read. Each frame looks at every file that was read so far.

**Attempts to break it.** An independent tester of pictures tried the fixes of that area together, not this one alone.
A later tester broke it with [a resolver](sequence-mixes-a-resolvers-versions.md).
