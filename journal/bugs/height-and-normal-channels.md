# Displacement read the wrong channel, and float images lost their sign

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/height-and-normal-channels`.

**How it showed.** A height from `outputs:r` was the mean of three channels. Negative heights in other channels, and negative tilts in a float normal
map, became zero.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** An image was decoded either to the mean of its channels, or to a colour that has no sign.

**Fix.** `ImageUse` has a channel. A texel program reads each channel that it needs as floats, for any height, and for any file that may hold floats
unless that only gives a colour.

**Test.** `test_a_height_or_a_normal_is_its_own_channel_with_its_sign` of `system.usd_geometry.Geometry`, which was seen to fail without the fix.

**Cost.** Such a file is decoded once for each channel.

**Attempts to break it.** An independent review displaced by the green, blue and alpha of PNG and EXR files, and of a grey PNG with alpha, with a
scale and a bias, and with values from -3 to 2. Every height was within 0.005 of the file's.
