# Bounced light takes the colour of texels that no triangle uses

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A ground of 256 grey islands of uv, on a black image that they covered two thirds of, looked right. The light that it threw on a card was 0.214, against 0.321 with no texture.

**Found by.** An independent tester of the importers and the renderer, on the real program.

**Cause.** A diffuse bounce widened the ray's cone so much that it read one of a texture's coarsest levels, which averages the islands with their gaps.

**Fix.** A diffuse bounce widens the footprint by 1/1024 of a radian, about a pixel's angle, in place of a quarter (`footprint_spread` in `src/render/cast/packet.h`). Bounced light
thus sees a texture about as a camera would. Like a camera, it still takes in gaps where an island's margin is narrower than a pixel. Three bounds were built:

| Light over that with filled gaps | The ground | 64 times the triangles | Islands a quarter as wide | No margin | `aerial` of a 300 MB harbor reads |
|---|---|---|---|---|---|
| Before | 0.67 | 0.67 | 0.67 | 0.67 | 6.1 MB |
| An eighth of the triangle's extent in uv | 1.00 | 1.00 | 1.00 | 0.93 | 49 MB |
| No level under 256 texels across | 1.00 | 1.00 | 0.81 | 0.93 | 92 MB |
| **A spread of 1/1024** | 1.00 | 1.00 | 0.97 | 0.97 | 7.1 MB |
| The finest level | 1.00 | 1.00 | 1.00 | 0.99 | 92 MB |

A spread of 1/64 gave 0.96, 0.96, 0.68 and 0.84.

**Test.** `system.padding.Atlas`, both of whose cases were seen to fail without the fix.

**Cost.** Textured scenes have other pixels, the harbor among them, and the probe has changed. More pages are read. Each figure is of one run, on a busy machine, and no large farm was tried.

| Pages in MB, and CPU seconds | Before | After |
|---|---|---|
| The kitchen, 480 x 270 x 8 | 1.6, 4.2 | 2.9, 4.0 |
| The kitchen, 480 x 270 x 4, with `--memory 48MB` | 1.5, 73 | 3.5, 70 |
| A 2 GB harbor: `waterfront`, 3840 x 2160 x 1 | 214, 39 | 265, 39 |
| `street`, 960 x 540 x 2 | 18, 6.4 | 26, 6.5 |
| `aerial`, 960 x 540 x 8 | 36, 17 | 41, 17 |
| `aerial`, 960 x 540 x 2, with `--memory 64MB` | 68, 40 | 89, 39 |

On four workers of 160 MB, a 300 MB harbor's `street` at 640 x 360 x 4 took 2.8 s cold and 1.8 s warm, against 2.6 and 1.5. Its mean moved by 0.05%.

**Attempts to break it.** An independent tester ran the tests' scene on the real program with six layouts, in images 10 to 256 texels wide, with margins down to one texel and uv beyond 1. With black gaps or white, the bounced light was
within 0.5% of that with filled ones. It tried no farm, and did not measure the cost again.
