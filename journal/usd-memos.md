# Reading only the units that have changed

**Topic:** Importing and baking. **Question:** How does a push of a USD stage cost only what an edit changed? **Answer:** It replays a memo of each unchanged unit, and treats meshes as sources that are stamped by their digests. **Key number:** The next frame of a stage of 1 GB is pushed in 1.6 s, and took 31

**Decision.** A push leaves a memo of each [unit](stage-units.md) in the farm's cache. A memo has no geometry, only a digest of each mesh. The plan knows groups of meshes by those digests,
and the translator is run again for any that the plan needs.
**Date:** 2027-01-10. **Status:** in use. `ferry bake`, `render` and `info` use no memo, so they remain the oracle.

**Since then,** a key is [made from what the reading in fact found](memos-of-what-was-read.md), and that page has the present rules for files, searches and tiles.

Paths on this page are under `src/import/usd/`.

## The problem

All of a stage's geometry was in the plan's root file, which has no stamp. So every push translated the whole stage, up to four times if it did not fit a quarter of `--memory`,
and surveyed, sampled and hashed every triangle. The same triangles as 10,002 PLY files took 1.7 s to push with a new light, and as USD 31 to 41 s.

## The design

**A memo** (`translator/sharing/scribe.py`) has a unit's key, its findings, its objects, and its records but for geometry. Lights and cameras are in it only as paths, and are read each time.
Its **slot** in the cache is named by the unit's paths and the layer that defines its first prim. Neither depends on the root file, so lighters' own stages find a publisher's memos.

**Materials and prototypes** are written only for their first user. So each one's records are a **bundle**, stored once under their hash, and the keys of those that a unit uses are one of its findings.
The shot's overrides of materials and the warnings, which were also given only once, became findings too.

**Geometry** goes from whichever process reads it straight to a file of that process's own, and no longer through the translator's parent and its pipe. The stream has a stub with the record's digest.
`stubs.cpp` cuts the stubs into groups by a hash of their paths, so the groups do not depend on who read what, and several readers agree on them. A group is a `MeshSource`, which may now have several
materials, be animated, and lie in several spaces of a wide scene. A unit that is read again and gives the same digests therefore costs the plan nothing.

**Fetching.** When the plan needs a group that came from memos, such as the neighbours of a moved asset, the translator runs again with a list of digests, and passes over the memos that have them.
The plan announces all the files of a step before it reads any, so a step costs at most one such run. A digest that does not come again means that the stage has changed meanwhile.

**Sharing.** An artist's entries in the farm's caches are under keys that no other artist can make. Operators now write under one common name, and an artist who has no entry of their own gets the operators'.
That holds for memos, summaries and receipts. A memo is unpickled with a list of six classes.

## What keeps a memo from going stale

| What may change | What notices |
|---|---|
| One of the stage's own layers | A digest of what it says at the unit's prims, above them and at its needs. The specs are exported as text, which is exact for every type. If a layer of over 256 KB has a long array there, the layer's stamp stands for the digest. A memo has each layer's stamp with that digest, so only a layer that was saved is looked at. |
| The order, offsets or metadata of those layers | They are part of each digest. A layer that says nothing about a unit is left out of its key. |
| A layer that an arc brings in, a clip, an image, a grid or a MaterialX file | Its stamp. A file that was written after the translator began gets a stamp that never comes again. |
| The arcs above an inner prim that a reference names | The prim's expanded index, which has the nodes that USD drops |
| A name that USD searches for | The name is resolved again |
| A UDIM set gains a tile | The tiles are listed again |
| The frame, the stage's range and the shutter | They count only if the unit used them |
| A name that an earlier unit takes or gives up | `Names.adopt`, as for an assistant's report |
| Ferry, the wheels, a studio's MaterialX library, `--variant`, purposes, the colour space, relocates, the root's units and variables | They are part of every slot's name |
| Anything else | The unit is **fickle**, and gets no memo |

A unit is fickle if it met a refusal, a complaint or an error of composition, even through a material that another unit read. So is one that has a prim which only other frames show, an idle prototype,
a stray override, an animated material, an animated prim that may glow, or a camera in an instance. In each of those cases the translator says something only once, or looks at prims without noting it.
Making such a unit fickle took one line each, and costs only that unit's reading.

`tests/system/usd/test_usd_memos.py` has 46 cases of composition, each twice, and some 70 kinds of edit. It makes each edit, and then seeded random ones at random frames, with and without assistants.
After each, the pushed scene's id and its warnings must equal those of a fresh bake.

## The figures

These are wall seconds from `bench/usd_edits.py`: the least and the most of three runs, by turns, of 20354d84 and 04e9ce2c. The client and four workers shared five cores of a quiet 32-core AMD EPYC.
Other stages ran at the same time on other cores, two beside 20354d84 and three beside 04e9ce2c, which favours the former. A light's edit is timed until `submit` is acknowledged.

| Stage and step | Before | With memos | Aim |
|---|---|---|---|
| `city` (400 payloads, 22 M triangles): a light | 14.4 to 14.9 | 1.7 to 1.8 | 2 |
| The next frame | 30.4 to 32.0 | 1.5 to 1.8 | 5 |
| A material; a moved asset | Not run | 4.0 to 4.4; 4.2 to 4.5 | 5 |
| A first push | 45.4 to 49.1 | 29.1 to 30.7 | 25 |
| The same by four readers with five cores each | Not run | 20.5 to 23.6 | 10 |
| `city` with three times the set: the next frame; a first push | Not run | 2.2 to 3.8; 82 to 88 | |
| `small` (50,000 meshes in one layer): a light | 19.6 to 20.7 | 5.6 to 5.9 | 2 |
| The next frame | 21.1 to 21.9 | 4.9 to 5.7 | |
| A material; a moved asset | Not run | 17.5 to 20.2; 16.9 to 20.8 | |
| A first push | 24.1 to 28.0 | **30.1 to 34.7** | |

The client's CPU time for a first push of `city` fell from 136 to 147 s to 62, and the workers' stayed near 40. Four readers gain little, since each translates everything and the four workers had the same five cores.

The script had a slip, since mended: when it left out steps, the light's step made all the edits at once, and took the next frame too. So these rows are of that.

| Stage | First push, before | With memos | All edits at once, before | With memos |
|---|---|---|---|---|
| `huge` | 12.4 to 14.1 | 14.2 to 14.3 | 5.6 to 5.9 | 3.7 to 4.2 |
| `crowd`, which all moves | 8.2 to 9.0 | **12.4 to 14.3** | 7.8 to 8.4 | **11.4 to 12.5** |
| `many` | 4.0 to 4.7 | **6.2 to 6.7** | 4.2 to 4.6 | **5.2 to 6.5** |
| `instancer` | 10.9 to 12.5 | **13.4 to 14.7** | 5.2 to 6.2 | 4.5 to 5.6 |

**A reading that no memo spares is slower than it was.** Digests and keys add about a fifth to the translator's work on `small`, and meshes are now tessellated after the translation, and no longer during it.
Three changes followed from these figures, and were timed only with those of the next section: roots of skeletons count as payloads do when units are shared among assistants, since a crowd had none; a slight spec is digested as text;
and a fetch replays no records and ends with the walk, since an edit of `small` paid for the whole stage in each of its runs.

The lock for each batch (a23bb0d9) was timed again on top of 04e9ce2c, and stays reverted. A first push of `city` took 27.9 to 34.0 s with it, and the client 55 to 66 CPU s against 62. Each group of meshes now has sums of its own, so few threads meet at a lock.

## Making the first push as cheap as it was

A profile of the translator was flat but for the digests. These changes followed. Only all of them together were timed, so each has its share of a profile beside it.

| Change | What it had cost |
|---|---|
| Opinions are digested as text, and a large layer's geometry goes by that layer's stamp | The binary format needs a file, which USD syncs. That was 11% of reading `small`, and 28% of `crowd`. Comparing geometry in one process took about as long as reading it again in five. |
| The bindings no longer test a prim before each call on it | 0.5 to 0.9 microseconds of a call that takes 0.2 to 1.5 without it |
| A piece skips the planes of the cell tree that miss it | Routing was about 15% of the client's C++ on `city` |
| A lone reader orders each cell as soon as it is sent | The workers waited until all geometry had been sent |

These are wall seconds: the least and the most of three runs by turns, of 0.2.0 and f6d07f17, as above. Two other stages ran beside each on other cores, with both versions alike.

| Stage and step | 0.2.0 | Now | Aim |
|---|---|---|---|
| `city`: a first push | 42.2 to 44.2 | 26.5 to 27.5 | 25: **missed** |
| The same by four readers, one run | | 22.0 | 10: **missed** |
| A light | | 1.4 to 1.5 | 2 |
| The next frame; a material; a moved asset | | 1.4 to 1.6; 3.4 to 3.5; 3.4 to 3.5 | 5 |
| `small`: a first push | 22.9 to 23.9 | 22.6 to 23.9 | |
| A light | | 4.2 to 4.7 | 2: **missed** |
| The next frame; a moved asset | | 4.0 to 4.3; 12.9 to 13.0 | |
| `crowd`: a first push | 7.7 to 8.0 | 7.1 to 7.4 | |
| `instancer` | 12.0 to 12.2 | **12.6 to 13.0** | |
| `many` | 3.2 to 3.3 | **4.0 to 4.3** | |

An edit of a light in the stage reuses as many rays as one in a shot. The trial's script `department/usd_light_edit_reuses_no_rays` holds, with 89% against 83%.

**Why the aims are missed.**

- A first push of `city` takes 50 CPU seconds in the client and 47 in the workers, which is 19 s of the five cores that they share. With four readers the workers' 45 still fall on four threads, and cells are ordered only once every reader has sent its share.
- A light's edit in `small` composes 50,000 prims on one thread, which is about a third of the translator's time. The rest is flat: starting, listing units, replaying stubs, and the plan's summaries. USD could compose on threads, but the translator could then not fork safely.
- A moved asset in `small` runs the translator four times, since the survey, the sums and the sending each turn out to need other neighbours.
- `many` has 1,000 payloads of 32 triangles. Their memos, keys and sources are about a fifth of the translator's time, and no one part is over 5%.
- **Ten times the set misses its aim.** `city:10` was tried once, and its first push was refused because the benchmark's workers of 2 GB could not hold it. Up to then no process had taken over 968 MB of a `--memory` of 4 GB.
  `sketch` has the city's prims with few triangles. In one run on a busy machine, ten times that set took the client 6 CPU seconds for a light against 1, 5 for the next frame against 1, and 24 for a moved asset against 6.
  Every memo is checked and every stub replayed, so only a memo of many units together could meet the aim.

## The options that lost

None of these was built.

| Option | Why it lost |
|---|---|
| Memos that have the geometry, on the client's disk | A lighter on another machine would pay for a first reading, and the cache would be as large as the set. |
| One list of memos for a whole stage | It would be named by the root file, which is each lighter's own. |
| A slot that is named by the unit's opinions | The parent would have to digest every layer, alone, before any assistant could start. |
| A source for each mesh, as for PLY files | `small` would have 50,000, each with three entries in the cache. |
| A source for each unit | An assistant that runs short of memory hands prims back, so two readers could cut the same stage differently. |
| A translator that stays alive to serve fetches | What it has loaded for hidden prims is not fit to be drawn, and a second run is the same code as the first. |
| Opening the stage with a population mask | It would spare composing the unchanged prims, which is most of what an edit of `small` now costs. But a masked prim is silently absent for every search outside the units. |

## Wrong guesses

- The searches for a MaterialX file and for its includes were not noted, so a file that came to hide one of those left a stale picture. A test of `ferry live` found that before the change was merged.
- The first fetch passed over a payload's memo, and then took the memos of the units within that payload, so the mesh never came.
- Starting the translator was taken for the cost of loading USD. About half was Python compiling the translator, since it keeps no bytecode from a zip file. The archive now has bytecode.

## What is left

- **The three fetches of an edit could be forks of one composed stage,** which would spare each about half its time.
- **A first push should tessellate and survey while the translator runs.** The survey of a group needs nothing but the group.
- **An edit still costs time in proportion to the stage,** though far less: composing the prims that are not in payloads, checking each memo, and the plan's summaries. A memo of the whole description
  of the scene, under the hash that readers meet on, would spare the plan when only the shot differs.
- **A change to a material's values bakes that material's geometry again.** A triangle's id hashes its material, and regions hold their materials, so sparing that needs a new format of region.
- **Several readers each translate every changed unit,** and each spools all of it. They could translate shares, and take each other's memos.
- Instances, glowing meshes and meshes with tables of primvars are still in the plan's root. A unit with more than 4 MB of those is read at every push.
- A payload that has one fickle unit within it has no memo itself, and an assistant that reads it does not look for the memos of its other units.
