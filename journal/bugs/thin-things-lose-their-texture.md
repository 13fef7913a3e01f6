# A thin thing lost its texture along its length

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A strip of 1 x 128 pixels, with black and white bands of 16 pixels along it, was an even grey at any number of samples. Lines on a road at 100 m were smeared sideways over 5 pixels.

**Found by.** An independent tester of the importers and the picture.

**Cause.** A pixel covers an ellipse of an image, and a lookup averaged a square of about the same area. For a long ellipse that is much wider than its narrow way.

**Fix.** A ray from the camera or a mirror reads the level that fits the ellipse's narrow way, in the image's own texels (`render/shade/footprint.h`). The pixel's samples average the long way.
Bounced light keeps the square, since it is what [reads most pages](../textures.md).

**Test.** `system.texture_filtering.Colours`, whose three tests were seen to fail without the fix.

**Cost.** Three views of a harbor of 200 MB, at 960 x 540 and 2 samples, read 12% to 24% more bytes of textures. A slanting surface has more noise at a few samples. The kernel probe has changed.

**Attempts to break it.** An independent tester viewed noise from above and at a slant, with mappings that were stretched, collapsed to a line or a point, or vast. Nothing crashed or was not a number, and the plain mapping kept its mean. Sharpness was not measured again.
