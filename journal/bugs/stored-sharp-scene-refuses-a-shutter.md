# A sharp scene that d44ac740 baked could no longer be blurred

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A stage turns its blur off and asks for vectors, so d44ac740 baked it with its true motion. Over that folder a `shutter` was refused, and a `shutter_range` was ignored, with exit 0.

**Found by.** The author of [the fix that caused it](motion-layer-changes-last-bits.md), before any release.

**Cause.** A scene was taken to hold only drifts if its own shot had a `shutter_range` of `[0, 0]`. That bake has the same.

**Fix.** A scene that is baked with drifts says so: its shot has `aovs=motion` among its `source_choices`. A print leaves that out, so it still fits a scene that was read otherwise.

**Test.** `render.ShotText.OnlyASceneThatSaysThatItDriftsCannotBeBlurred`. With a folder that d44ac740 baked, two shutters and two ranges failed before the fix, and now give that program's pictures.

**Cost.** d44ac740 does not know `source_choices`, so it refuses the shot of a scene that has drifts.

**Attempts to break it.** None yet by anyone but its author.
