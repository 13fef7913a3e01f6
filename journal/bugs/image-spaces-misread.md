# The colour space, wrap or path of an image was misread

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** Each of these rendered with exit 0.

| Input | Right | Ferry gave |
|---|---|---|
| Ferry's own ACEScg EXR as a dome; `colorSpace` beside `sourceColorSpace = "raw"` | 0.6, 0.2, 0.1 | 0.441, 0.227, 0.121 |
| `Utility - Raw`; a grey or 16-bit TIFF under `auto` | 0.502 | 0.216 |
| `ACES2065-1`, `lin_rec2020_scene` | Red of 0.6 | 0.357, 0.447 |
| An EXR of X, Y and Z | 0.6, 0.2, 0.1 | 0.2 grey |
| A header that says `clamp`, under the default wrap | Clamped | Repeated |
| A path in a primvar; `<UVTILE>` | The image | The default |

**Cause.** The translator had a short list of spaces of its own, and could not read an image's header. The decoders could, and did not look.

**Fix.** `import/source_space.cpp` has the one table, as chromaticities and curves, from which matrices are computed. The decoders report what a header
states. The translator must know both before it folds a network, so it asks Ferry, over its standard input (`import/usd/questions.h`). Parsing headers in
Python as well would have written three formats twice. Resolving them after translation would have hidden wide primaries and wraps from the choice of layers.

`maketx` notes the wrap black unless it is told otherwise, so heeding headers would have refused many plain assets. Computed colours and numbers therefore got
black edges, and the other inputs are refused only on a prim whose uv leaves the image.

**Departures from UsdUVTexture.** An image whose header has no wrap repeats, as it always has in Ferry, and is not black. A normal map is not decoded from sRGB under `auto`.

**Test.** `system.usd_color_spaces`, which also compares every name of 17 spaces of OpenColorIO's studio config with OpenColorIO itself.
