# `temperature` had the wrong colour with `"convert_colors": false`

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/temperature-ignores-acescg`.

**How it showed.** In a shot whose colours were ACEScg already, 2,700 K was (1.91, 0.81, 0.19) and not (1.46, 0.88, 0.29).

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** The black body's colour was always in Rec. 709, and nothing converted it afterwards.

**Fix.** It is converted when the shot's own colours are not.

**Test.** `test_light_colors.Colors.test_a_temperature_is_the_same_in_a_shot_whose_colours_are_acescg_already`, which was seen to fail
without the fix.

**Cost.** None.

**Attempts to break it.** An independent review only reran the script, which holds.
