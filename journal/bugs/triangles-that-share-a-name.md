# Two triangles can share the 32 bits that settle a tie

**Status:** open. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** W10 of the ledger, from reading alone. If a ray meets two triangles at exactly one distance, and they share the bits of their names
that regions keep, the one that is seen may depend on how the scene was cut. That is once in 4 billion ties. That exact copies become one is no fault:
they have one material and one object, and a ray would see only one.

**Cause.** Regions keep 32 bits of a triangle's name.

**Fix.** Not tried. Regions could keep all 64 bits, for four more bytes a triangle and a new format.

**Test.** None yet. It needs two overlapping triangles whose names collide, which must be searched for.

**Cost.** None.

**Attempts to break it.** None yet.
