# Two triangles could share the 32 bits that settle a tie

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** W10 of the ledger. If a ray met two triangles of one material at exactly one distance, and they shared the bits of their names that
regions keep, a merged tree saw one and a plain search the other. That is once in 4 billion pairs that overlap or touch. Each of 30 such pairs, found by
a search, showed it. That exact copies become one is no fault: they have one material and one object, and a ray would see only one.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** Regions keep 32 bits of a triangle's name. Between equal ids, the order of the search decided.

**Fix.** A hit also has a 32-bit hash of its triangle's positions, normals and texture coordinates, which decides between equal ids. A tie is so
settled by 64 bits, as many as a whole name has. No region, id or other choice has changed.

**Test.** `render.TiedHits.OfTrianglesWithOneIdAreTheSameHoweverTheyAreFound`, which was seen to fail without the fix.

**Cost.** A ray that carries a hit takes 4 more bytes on the wire, so the sizes in `protocol.RayRecord`'s tests are 4 larger. A plain search hashes each
hit that it accepts. That was not timed on a quiet machine.

**Attempts to break it.** An independent review followed the tie through a plain search, a merged tree and the wire, and reran the test. It also read that an emitter
keeps its whole name, so that two of them cannot share a row of the light table. It found no fault, and made no new pairs of its own.
