# A bounce can step through a sharp fold of a closed mesh

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Seen from inside, two of 75 closed meshes with rough displacement from UDIM tiles each had one lit pixel, under a sky of radiance 1,000,000.

**Found by.** An independent tester of the importers and the picture.

**Cause.** It is not a crack. In one of the two, none of 24 million camera rays got out, while 4 of a million paths of three bounces did, and the same 4 did when
its colours had no tiles. A ray starts a few steps of a float above its surface (`clearance_at`), and within a few steps of a fold that is sharper than a right angle, that
point is beyond the other face. A plain wedge of four triangles shows it. That this is what the displaced meshes met is inferred, and was not traced.

**Fix.** None has been built. Drawing the start towards the middle of its triangle would mend only the blunter folds, and not faces that cross. Searching the step itself would
cost a second ray at every bounce. Either changes the bits of images.

**Test.** `system.sharp_folds.SharpFolds`, which is marked as expected to fail.

**Cost.** None yet.

**Attempts to break it.** None yet.
