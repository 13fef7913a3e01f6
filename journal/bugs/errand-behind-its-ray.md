# A damaged errand could lead a ray out of a tree

**Status:** fixed before any release. **Kind:** crash.

**How it showed.** It was found by reading, and no crash was seen.

**Cause.** The rest of a list of instances is searched from a distance that comes with the ray. A node's children are sorted by the bits of their distances,
with those that are missed as minus one. A negative distance sorted after those, so the ray could take a lane that has no child.

**Fix.** An errand whose distance has a sign is an impossible ray.

**Test.** `render.RaysTogether.AreRefusedWithAnErrandThatStartsBehindThem`.
