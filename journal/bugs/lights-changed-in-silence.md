# USD lights were changed or dropped in silence

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/lights-changed-in-silence`.

**How it showed.** Stretched disks and spheres became round, a flat light with no scale in z was dropped, and a cylinder's cone was ignored.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** Radii were averaged, and a light with no z axis was skipped.

**Fix.** Stretched disks and spheres become mesh lights. A flat light takes its normal from x and y. Shaping that is not used, and a light that has no
area, get warnings.

**Test.** `test_a_stretched_or_flattened_light_keeps_its_shape` and `test_shaping_that_is_not_used_and_a_light_with_no_area_are_warned_of` of
`system.usd_shots.Lights`, which were seen to fail without the fix.

**Cost.** An ellipse is 32 of a shot's emitters, and an ellipsoid 224.

**Attempts to break it.** An independent review found that the fix refused ordinary input. 5,000 street lamps with a scale of (1, 1.05, 1), which
50a9a74 rendered, became more emitters than a shot may have. If a stage's stretched lights need over 100,000 triangles, they are now round, with a
warning (`test_stretched_lights_are_made_round_if_they_are_too_many_for_a_shot`, which was seen to fail without it). It also found [more that was
ignored in silence](light-inputs-ignored.md).

A second review found that those round lights gave the wrong light: one sphere of (8, 1, 1) among 500 that were hardly stretched gave 1.39 times its own. Now only the hardly
stretched ones are made round at first. If that is not enough, the rest become icosahedra and parallelograms (`test_very_many_stretched_lights_keep_their_light`, which was
seen to fail without it).

A third review saw that beyond 5,000 such spheres the rest were still round, and one of (1, 1, 4) gave 3.2 times its light from its end. They are now all meshes. The last
line of that test expected the round light, and now expects the ellipsoid's, which was seen to fail without the change. 20,000 took 17 s and 300 MB. The cost is that a stage with over
50,000 much stretched spheres is refused, as is any shot of over a million lights and triangles. An exact ellipsoid would need a new kind of light in the shot.

Another review read 10,000 such spheres, and saw 60,000 refused with exit 2, by the shot's limit. The test's changed line has the same tolerance as before, and now requires the true light.
