# `ferry render` passes its `--memory` for lights, a sky or the denoiser, and refuses some frames that fit

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** its tests.

**How it showed.** With `--memory 48MB` and exit 0, a sky of 6144 x 3072 took 240 MB, 100,000 lamps 167 MB, and denoising 1280 x 900 pixels 984 MB.
A PNG of 1280 x 720, which d44ac740 made within 63 MB on eight threads, was refused under 79 MB, by that check's formula.

**Found by.** The author of [the check of the image](large-frame-passes-memory.md) listed the first three. The last came from measuring d44ac740.

**Cause.** The check counted only the image, beside constants that were chosen to be ample.

**Fix.** The check now measures what is resident, and the peak of loading the frame, whatever took it. It refuses by the least that the rest can take, and names the most.
The denoiser gets what is left as the limit of its tiles, and needs 688 bytes a pixel for the smallest, of 768 x 768. The caches are dropped if it, or a sequence's next frame, needs their room.

**Test.** `system.render_memory.Refusals`. All four were seen to fail without the fix.

**Cost.** Three things remain.
- Lights and skies are measured as they load, so the process passes its memory for that moment, and then exits 2 before it traces. A sequence's later frame is judged only by what stays loaded.
- Between the least and the most, a frame is taken and may pass its memory by a few per cent. The other choice was to refuse what d44ac740 rendered.
- The measure varies by a few MB, so a frame that only just fits may be refused on another machine. A sanitized build refuses none.

In its smallest tiles the denoiser takes two to three times as long.

**Attempts to break it.** An independent tester reports: A 4K sky and the denoiser, in stills and sequences, were refused at 64 MB and kept within the figure that the refusal named.
