# What to keep between relights

**Topic:** Rays between workers. **Question:** What is kept between relights? **Answer:** Each cast's answer, under a hash of its ray. **Key number:** 1.2 to 1.6 times as fast with every light moved, for 4 to 7% of a new view

**Decision.** A worker keeps each cast's answer under a hash of its ray, and shades everything again. It keeps hits and not vertices. Thieves claim the pieces that they had.
**Date:** 2027-01-08. **Status:** in use, and since joined by [trails](trails.md), which do keep vertices. These figures are from one busy machine.

**The problem.** Under new lights with the same camera and seed, 98.5 to 100% of path rays keep their bits, and casting is 45% of a farm's time.

**Method.** `build/relight_gain HARBOR SHOT 20 32`, on a harbor of 1 GB and 10 M triangles, with the merged tree as the caster. A tracer that keeps nothing and one that does take turns on one
thread, and their sums are compared. Two that keep nothing differed by up to 3%. Each cell is speed over the plain tracer, for `waterfront`, `market` and `street`.

| Design | Commit | A new view | Sun, sky and balls moved | Tinted, with shadows kept | Bytes a path |
|---|---|---|---|---|---|
| Hits and shadows in a hash table | ea58ec08 | 0.89, 0.83, 0.87 | 1.55, 1.38, 1.21 | | 218, 510, 254 |
| The same in logs, sorted when asked for | c82249a5 | 0.94, 0.94, 0.91 | 1.51, 1.26, 1.14 | | 113, 268, 139 |
| **Logs, with shadows on trial and prefetching** | 10e4584f | **0.95, 0.93, 0.96** | **1.61, 1.40, 1.20** | **2.58, 1.82, 1.36** | **92, 220, 113** |
| Those, and each hit's surface after its textures | 0c8b7185 | 0.91, 0.90, 0.88 | 1.85, 1.82, 1.42 | 3.24, 2.59, 1.59 | At least 270, 710, 350 |

The bold row is the mean of two runs, and the others are one each. The last row's bytes are worked out from its records' least size.

With [the one tree](one-tree.md) and packed regions, one more run gave 0.99, 0.97 and 0.96 for a new view; 1.60, 1.32 and 1.18 with the lights moved; 2.35, 1.54 and 1.27 tinted; and 74, 172 and 89 bytes a path.

**Walks** under a surface are kept whole, as their last ray, which saves shading their steps as well. With every material of `waterfront` made skin of radius 0.03, a relight was 3.3 times as fast, for 6% of a new view and 304 bytes a path.

**Why not vertices.** They relight 1.15 to 1.3 times as fast as hits. But a new view pays a tenth, and `market` at `wide` would need over 900 MB a worker, which its replicas need more. They also
keep a copy of the shader's state, which every new lobe, curve or medium must extend, where a hit is opaque bytes. To record vertices only from the first relight on, in spare memory, was not tried.

**Roofline.** In `market` the path rays' casts are 30% of the time and the shadow rays' 15%, so free hits would give 1.43 to 1.5. The rest is shading, which only vertices shorten. Fresh memory
costs 0.55 ns a byte here in page faults, which is 1% of a new view. The hash of a ray is 15 ns, or 0.7%.

**Why a hash of the ray.** The plan was eight bytes a hit, found by pixel, sample and bounce, with a flag on the path to say that no light had touched it. That needs a proof for every line of the shader, now and
later: a light that lies on a wall widens a clearance, for one. A fingerprint needs none, works on any worker that the ray reaches, and covers shadow rays too. It costs eight bytes. A studio's frame compares about
10^10 changed rays at worst, so one frame in 10^9 would have a wrong one.

**Shadow rays** pay only while their lights stand still. To keep them all cost a relight with a moved sun about 5%, and a new view a fifth more memory. So one pixel in 32 is a trial. The price is that the first
change of colour only records them, and the second gains.

## On a farm

- A quarter of the paths are stolen, and by whom is chance. So a thief asks for its old pieces by name. To send the hits to the keeper would have made every new view pay for the wire.
- At first a thief remembered every piece that it took, also in relights. The stolen share then grew with each frame: 17, 28, 37 and 46%. Now only a piece's first tracer claims it.
- In a relight a thief has done less of its own patch than its victim has, so stealing by shares would undo the claims. It then steals only from keepers that are a pass behind.
- In the load simulator, 24 workers that really traced `waterfront` reused 53% of their rays in the first relight and 57% in the second, of a possible 61%. The frames took 1.17 and 1.08 s, against 1.51.
- **The first relight after a cold frame gains much less:** 27% of the rays, on 8 workers. Rays that hopped then left their hits on other workers, and now stay at home, where replicas have come.

## Wrong guesses

- That a prefetched hash table would be nearly free. Its misses and its page faults cost a new view 11 to 17%.
- That kept hits would save many hops. A ray mostly hops because its hit is there: with replicas of 5%, a simulated `waterfront` made 0.9 hops a path either way.
- That a view in use could be given 16 MB to grow into. On a small worker the coarse frame of `ferry live` then evicted the fine one, and used none of the room.
