# A ray inside five solids forgot one

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A glowing floor under eight tinted cubes, each inside the last, was a third too bright.

**Cause.** A ray's stack had four places of 16 bits, and a fifth solid displaced one. On its way out the ray took that one for the outermost.

**Fix.** The same 64 bits now hold the solids as the digits of a number, whose base is one more than the shot's kinds of solid. That is 40 deep if one material
absorbs, 18 if nine do, and never under four. A ray that would go deeper fails the frame with exit 2, and says which settings to change.

**Test.** `test_solid_glass.Absorption.test_each_of_many_solids_in_one_another_absorbs_on_the_way_out_too` and
`test_more_solids_than_a_ray_can_remember_are_refused`, which were seen to fail without the fix.

**Cost.** Rays have changed on the wire. A shot with more `bounces` than that depth can now fail, where it used to guess. Sheets that are not `thin_walled`, and all face one way, count as
solids in one another.

**Attempts to break it.** None yet.
