# Plain smoke ignored `displayOpacity`, and a field named `displayColor`

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A `Volume` with no shader and a `displayOpacity` of zero hid 63% of the sky, and one whose `displayColor` was a field was grey. Neither got a word.

**Found by.** An independent tester of scenes.

**Cause.** Only a `displayColor` that was a primvar was read.

**Fix.** Both are read as a shader's inputs are, from a field or else a primvar. The opacity multiplies the density.

**Test.** `test_plain_smoke_has_its_display_opacity_and_colour_from_primvars_or_fields`, of `system.usd_volumes.Light`.

**Cost.** Smoke that has neither bakes to the same bits. A field of colours is baked as two layers, one that scatters and one that absorbs.

**Attempts to break it.** None yet by anyone but its author.
