# Some concave polygons were filled in

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/concave-polygons-filled`.

**How it showed.** A concave quad in a PLY file, any concave face of one that lists its faces first, and a USD face of over 4,096 points became fans.
A PLY file with faces that its header did not count lost them.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** Each was a short cut around `triangulate_polygon`.

**Fix.** Every face goes through it. The PLY reader cuts its polygons in batches, once it has the vertices. A large face becomes a fan only if that is
exact, and is refused if clipping it would take minutes. A PLY file with no faces, or with data after its last element, is refused.

**Test.** `import.Ply.AConcaveQuadKeepsItsShapeWhereverItsDentIsAndWhateverComesFirst`, `import.Ply.FacesThatItsHeaderDoesNotCountAreAnError`, and
`test_a_face_of_thousands_of_points_covers_only_itself` of `system.usd_geometry.Geometry`, which were seen to fail without the fix.

**Cost.** A PLY file of quads is read more slowly, and its faces go through a temporary file.

**Attempts to break it.** An independent review rendered PLY files of warped quads, of quads with repeated corners, of mixed faces, and with padding
after the last face. Outline, depth and albedo were the same as with the old program.
