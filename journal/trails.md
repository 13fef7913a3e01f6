# Keeping vertices between relights: trails

**Topic:** Rays between workers. **Question:** What more is kept, where there is room? **Answer:** Runs of shaded vertices, under their first ray. **Key number:** 2.2 times as fast with every light moved

**Decision.** Where a worker has the room, it keeps each run of vertices that met no light as a trail, and a relight only samples the lights there. Other vertices stay [kept hits](kept-hits.md).
**Date:** 2027-01-08. **Status:** in use. These figures are from one busy machine.

**The problem.** With every hit kept, a relight of `waterfront` still took 5.0 µs a path on a local farm, against 7.2. Shadow rays were 37% of that and sampling the lights 9%. The rest was finding the hits (7%),
surfaces and textures (15%), BSDF samples, camera rays, copies between stages, and the farm.

**Method.** `build/relight_gain HARBOR SHOT 12 32`, on a harbor of 1 GB. Each cell is speed over a tracer that keeps nothing, for `waterfront` and `market`. Two such tracers differed by up to 5%.

| Design | A new view | Sun, sky and balls moved | Tinted, with shadows kept | Bytes a path |
|---|---|---|---|---|
| Hits | 0.94 to 1.03, 0.95 | 1.63, 1.28 | 2.34, 1.73 | 75, 171 |
| Trails, as first written | 0.83, 0.79 | 2.21, 2.23 | 3.92, 2.54 | 380, 961 |
| In the memory of the view that was edited, with prefetched writes | 0.91 | 2.28 | 4.10 | 380 |

**Why this gains more than the vertices of 0c8b7185.** Those were looked up one by one, and each sampled its BSDF again to make the next key. A trail is found once, by its first ray, and holds its rays. Steps are written
in the order of the waves and read in the same order, so nothing is sorted but one name for each trail. A follower needs no region, so it never hops.

**Why it is exact.** Each ray is still tested against the new lights, and one that meets any is cast and shaded as usual. A vertex that glows, or has an emitter lying on it, is never a step. Five things that lights do
change every path: the grid, links, lobe factors, lights without shadows, and which baked emitters are dark. A hash of them marks each chunk, and other chunks are dropped.

That hash was first a list by hand, beside another in the view's key, and a new key within a light's source, an emitter or a group was in neither. Now one table (`relit_keys.h`) names each key that the view
leaves out, with its term. The view's key walks the shot's own list, so a key that has no row makes a new view.

**Hits stay,** because a byte of them saves three times as much: 2.4 µs for 75 bytes, against 3.4 µs for 380. So trails get only what a whole view of hits would leave.
At first they kept what they had when other artists came, and a full table then had no room for hits. Now those beyond their limit give way.

A trail that a moved light has made useless is not freed until its view is. So many edits of large lights fill the room for trails, and the rays that those lights have changed are then kept as hits.

## Shadows in the steps

A step has eight bytes for its shadow ray's fingerprint, with the answer in the low bits. That needs no lookup and no trial, so a new view records its shadows and the first edit gains. On a harbor of 600 MB, and with
a faster shader than above, `waterfront` gave 0.92 to 0.95 for a new view, 1.96 with every light moved, and **4.7 at the first change of colour,** which had given 2.0. It takes 422 bytes a path.

**The floor.** With every light moved, casting shadow rays is 45% of a worker's time, sampling lights and BSDFs about 15%, and reading the trails 8%.

## On a farm

Four workers of 3.5 GB, with 1.3 million paths of `waterfront` each, ran beside four of 102263c7. This was before shadows were kept in steps, and has other changes to the kernel too.

| µs a path, three frames each | 102263c7 | Trails and [long turns](long-turns.md) |
|---|---|---|
| A new seed | 6.84, 6.61, 6.08 | 6.60, 6.53, 6.30 |
| New lights | 4.63, 4.33, 3.99 | 3.14, 3.15, 3.31 |

Three artists at once on four workers of 384 MB gained nothing: trails reused 33 to 55% of the rays and hits alone 34 to 62%, in the same CPU time. All 18 frames of such a run, with a worker killed, were exact.

## Wrong guesses

- That `std::ranges::copy` of bytes is `memcpy`. From `const uint8_t` GCC 12 made it a loop of single bytes, which was 1.8% of a new view.
- That huge pages would make fresh memory free. They take 0.03 ns a byte, against 0.55 for small ones. But this virtual machine's host takes free pages back, and those cost 2.5 ns a byte: 1 µs a path.
  So a view that only differs from the last in its seed, materials or objects frees that one's trails as it goes. A view with a new camera still pays, until the worker's room has been full once.
