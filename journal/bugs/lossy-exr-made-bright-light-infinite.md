# A lossy EXR made very bright light infinite

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With `--exr-compression dwaa` or `dwab`, a pixel of 196,540, such as a sun's disk, was infinite in the file. No release had the option.

**Found by.** An independent tester.

**Cause.** That coder works in halves, which end at 65,504, and its own error can take a value near that past it.

**Fix.** The colours that it codes are first limited to 32,768.

**Test.** `system.exr_forms.Forms.test_a_lossy_compression_keeps_blinding_light_finite`, which was seen to fail with a limit of 65,504.

**Cost.** Such a file keeps no colour above that limit, as the manual says.

**Attempts to break it.** A tester tried radiances up to 10^9 with both lossy compressions, parts, OpenColorIO and denoising. All stayed finite, at 33,376 or less.
