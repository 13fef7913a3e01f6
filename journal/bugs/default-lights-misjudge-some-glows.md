# Some glows still turn the default lights on or off wrongly

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A set that is lit only by a textured glow, or by one that is never above 1, gets the default lights at the frames where that is off. A set whose only lamp moves, but always has a scale of zero, gets none and is black.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** Other frames are [judged by the materials' values alone](faded-glow-turns-default-lights-on.md). The true test needs a glow's area and its texture, which only a baked frame has.

**Fix.** The importers list the frames at which a glow that fades, blinks or shrinks is at its brightest. A file that would get the default lights is read at the first four of those, with no bake, and its emitters are measured there by the usual test (`EmissionMeter`).
To count every glow that changes would have blackened a model with a blinking ornament. A lamp is no longer counted if its scale, or one above it, leaves it no area at any key.

A glow is still judged frame by frame if it is enough only at some other frame: where several peak together, say, or where a spline or a sequence of images drives it.

**Test.** `system.usd_lasting_defaults.DefaultLights`, and `system.gltf_bystanders.Bystanders`.

**Cost.** A frame that would get the default lights, of a file that has such a glow, has the file read up to four more times. Any other is read once.

**Attempts to break it.** An independent tester reports: Dim glows that blink in USD and glTF gave the same choice of lights at every frame, and a stage whose five glows stay too dim took four times as long.
