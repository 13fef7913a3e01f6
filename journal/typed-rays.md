# Typed rays

**Topic:** Rays between workers. **Question:** How does a ray gain a field? **Answer:** Each field has one meaning, and only the codec packs them, from one list. **Key number:** Room for 63 parts, and an unused one costs no byte

**Decision.** Every ray has a `RayKey`, each of its fields has one meaning, and only the codec packs them, from one list. One
`advance()` says what follows a ray's end, for the reference and the workers. Media and the meeting of lights are stages outside
the shader. 2027-01-08. Adopted.

## The problem

At 289be607 all 8 bits of a record's tag were used, one of them twice, and so were the trailer's. `RayExtras::span` had three
meanings, and `lift`, `link` and `met_sheets` two each. A shadow ray had no sample, so motion blur would have cast shadows at the
wrong time, on a farm and on one machine alike, where no test of equal bits would see it. Each kind of ray was routed twice.

## Options for the codec

| | For | Against |
|---|---|---|
| More tag bytes by hand | No new mechanism | A field is written in four places: size, writer, reader and tag |
| A length before each record | Measuring is trivial | A byte on every hop, 2% |
| Varints, or protobuf | Known | Most of a ray is floats, and a key a field adds about a third |
| **A bit for each part, seven to a byte, with tables of sizes made at compile time** | One list; 63 parts; an unused part costs no byte | A second byte for any but the seven commonest parts |

Only the last was built. The others were dropped on their arithmetic.

A shadow ray's sample costs 2 bytes. Sending it only for shots that need it would have kept the trap, so it is always sent. The
clamp's mark and the salt now come from it, which saves 5 bytes on a clamped ray, and a hit outside instances is 2 bytes shorter.

A retraced shadow ray stayed a `PathRay`, with a role and fields of its own. As a third leg of `ShadowRay` it would have needed a
second kind of packet, since it is shaded.

## Figures

The bits equal 289be607's on 120 random scenes in one process, and on 60 on a farm (`tools/compare_builds.py`).

Instructions a path by Cachegrind, as the difference of 5 samples and 1, at 96 x 54 with no merged tree. The harbor is 20 MB in
regions of 64 KB. Bytes are from four workers with no replicas, one frame each; the number of hops varies with work stealing.

| | Instructions before | After | Bytes a hop before | After |
|---|---|---|---|---|
| Cornell box | 12,157 | 12,127 | | |
| `waterfront` | 45,780 | 45,836 | 37.3 | 37.1 |
| `market` | 87,801 | 87,849 | 12.5 | 13.0 |
| `dusk`, in fog | 70,430 | 70,446 | 39.9 | 39.8 |
| `street` | | | 50.0 | 49.7 |

`market`'s hops are nearly all unborn rays of 9 bytes, and the second run had 14% fewer hops. The bytes beyond those 9 fell by 1%.

**Wrong guess.** It was to leave fewer lines, and `src/` grew by 95. The codec and the two drivers did shrink, but nine new headers
each state a contract.
