# One format for each blob, and released ones read in place

**Topic:** Storage and memory. **Question:** How does a released scene open in every later version? **Answer:** Each blob has one format with optional sections, and released ones are read in place. **Key number:** Nothing is rewritten, and ids stay

**Decision.** A region, an index and a mask each have one format. Sections may be empty or missing from the end, and a material's extras
may grow. The formats of 289be607 are read in one folder, as views of the old bytes. **Date:** 2027-01-08. **Status:** in use, with the change below.

**Since this was written,** a released region is no longer viewed in place, but [packed](packed-regions.md) as it is loaded.

## The problem

Each of the three had two tags, chosen by content, and an optional tail found by its size. Motion, curves, voxels and primvars would each
have doubled that. And what users have baked must open in every later version, with no source at hand.

## Options

| Option | Why not, or why |
|---|---|
| Rewrite stored scenes at an upgrade | A blob's id is its hash, so every scene, job and receipt would change its name. It can be killed half-way, and a folder may be read-only |
| Convert bytes to bytes as a blob is loaded | This was the first plan. But every account of memory uses the index's sizes, and a material that has gained parameters is larger. A worker also gives replicas to peers from memory, under their ids, and would need both copies. A paged mask is never in memory whole |
| **Convert to views** | A `Region` is spans already, so the converter points them into the old blob. Nothing is copied, and no account changes |
| A directory of named sections | It frees the order, but a worker streams the index's first three tables from disk, and would have needed a second reader. Appending is enough |

Growth of the material was the one thing that views could not absorb. So `SurfaceExtras` is read by value, and completed with its
defaults. Its stored size is the section's length over the number of materials, which needs no header. `SurfaceParameters` does not grow.

The mask's format did not have to change: `FerryMk3` with a threshold of zero says all that `FerryMk2` did.

## Figures

Millions of instructions under Valgrind, on one thread, for a forest of 238,000 triangles and 3,060 instances. Loading is a frame of
32 x 18 x 1 with `--memory 1MB`, so that it reads regions again and again. Most of that is SHA-256.

| | 289be607 | Now |
|---|---|---|
| Load a folder of 289be607 | 1,635.2 | 1,635.7 |
| Load a new folder | | 1,635.6 |
| Bake | 2,939.6 | 2,941.5 |

36 random scenes, 12 of them wide, gave the bits of 289be607, from its folders and from new ones.

It was meant to shorten `src/`, and did not. It added 106 lines beside the 358 of the converter: the optional and growing sections cost more
than the second tags had.

## Two side effects

A triangle's id hashes its material, and the hash covers all of `SurfaceExtras`. So when that grew, new bakes of materials with extras drew other
noise in their cut-outs, and 15 of the 36 random scenes changed. With the hash cut to the first 44 bytes none did. Old folders keep their ids and bits.

A texture is stored with a region that is drawn by the regions' ids, so a new tag deals the textures afresh. The guard
`traced.waterfront.texture_kilobytes` was recorded as 642 with the former tags, and counts 810. With three other digits in the tag, and no other change,
it counted 752, 908 and 911. That spread is wider than the guard's margin of 10%. All four are above 642, so there may be a second cause.

## What is left

Packed regions cannot be views of these. Their converter must copy, and docs/formats.md says what it then owes the accounts and the peers.
No released test scene has a `TextureMath` that is not plain, so only the assertions of `in_place.h` guard that record's members.
The first test scenes had no second coordinates either: the importer had moved a material's only texture to the first set. Count the sections.
