# An instancer's copies of a volume count once if they lie in exactly one place

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Forty copies of thin smoke with one transform have an alpha of 0.02, as one has. A ten-thousandth apart they have 0.46. Two prims in one place add up rightly.

**Found by.** An independent tester.

**Cause.** Copies with one prototype, object and transform had one id, and were taken for one, which is right only for surfaces.

**Fix.** Each further copy of a volume gets an id of its own (`Prototypes::id_of_volume`).

**Test.** `system.usd_volumes.Files.test_two_copies_in_one_place_are_twice_as_dense`, which failed without the fix.

**Cost.** 64 bytes of the importer's memory for each instance of a volume.

**Attempts to break it.** None.
