# A ray inside five solids forgot one

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A glowing floor under eight tinted cubes, each inside the last, was a third too bright.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A ray's stack had four places of 16 bits, and a fifth solid displaced one. On its way out the ray took that one for the outermost.

**Fix.** The same 64 bits now hold the solids as the digits of a number, whose base is two more than the shot's kinds of solid. That is 32 deep if one material
absorbs, 17 if nine do, 7 if 300 do, and never under four. A ray that goes deeper marks the outermost as forgotten. Only if it then travels in one of those does the frame fail, with exit 2.

**Test.** `test_solid_glass.Absorption.test_each_of_many_solids_in_one_another_absorbs_on_the_way_out_too` and
`test_more_solids_than_a_ray_can_remember_are_refused`, which were seen to fail without the fix.

**Cost.** Rays have changed on the wire. A shot with about twice as many `bounces` as that depth can now fail, where it used to guess.

**Attempts to break it.** The first fix failed the frame as soon as the stack was full. A review saw that glass with only one side fills it in an ordinary scene.
`test_glass_that_is_not_closed_may_be_entered_any_number_of_times` covers that. Now 1,500 crossing sheets, or as many overlapping cubes, of 300 tinted materials
rendered 8 million paths each at 64 bounces with no refusal.

An independent review put 2,000 open shards of glass under water, at up to 255 bounces, with no refusal. It did get one from eight open sheets in a row, in a shot with 300 tinted materials
and a light that none of them shaded: such a light asks for every solid that the ray is in. So a ray now remembers which lights its forgotten solids shade, if they are
alike in that (`test_a_light_that_none_of_those_sheets_shades_need_not_know_them`, seen to fail without it). The kernel probe has no solids so deep, and tells this change only by the protocol's version.

Another took 8,000 random walks in and out of solids, with 1 to 8,192 absorbing materials and a light that only some shade, beside a list with no end
(`render.SolidsOfARay`). The ray never absorbed by the wrong solid, and was refused only after it had been deeper than it can remember. To be refused, a path must enter one solid
more than that depth, and then leave all but the two that became one. With 8 bounces that takes a depth of four, and so over 7,000 kinds of solid in one shot.
