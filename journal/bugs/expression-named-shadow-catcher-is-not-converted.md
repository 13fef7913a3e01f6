# `--ocio-space` passed over an expression that was named `shadow_catcher`

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A shot of 0.2.0 may have the layer `shadow_catcher=C.*`, and still opens. With `--ocio-space` that layer stayed in the space of the render, while the other colours were converted, and the command exited 0. No release had this.

**Found by.** An independent tester of the new layers together with stored shots.

**Cause.** The conversion knew the shadow catcher's factors by their name alone.

**Fix.** It leaves that layer alone only if the shot asks for the shadow catcher's layer.

**Test.** `test_an_expression_of_that_name_is_converted_as_any_other` of `system.shadow_catcher`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** Another tester tried it with parts, with `--aovs +`, and with expressions named `uv`, `rest` and `closest_normal`. All were converted. Beside a real catcher the name is refused.
