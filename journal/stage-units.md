# A USD stage's units

**Topic:** Importing and baking. **Question:** How is a stage divided, so that an edit need not read all of it? **Answer:** Into payloads and runs of siblings, each with its findings and a key. **Key number:** A light's edit changes 1 key of 703

**Decision.** The translator walks a stage's world only by units. A unit gives records and one mergeable value, its findings, from which its key is made.
**Date:** 2027-01-10. **Status:** in use. [Memos](usd-memos.md) have since changed how a key is made and what it covers, and that page is the current one.

Paths on this page are under `src/import/usd/translator/`.

## The problem

An edit of one light reads the whole stage again. Four features need the same division of a stage to mend that: a cache of readings, geometry that many
readers share, one pass for all frames, and several passes from one reading. The [earlier division](reading-usd-faster.md) could serve none of them.

- Stretches were cut by count, so one new prim moved every later cut. They also depended on which payloads happened to be loaded.
- A translator with no assistants used no stretches. The loop over a stretch was written twice, and the plain walk was a third way.
- Ten findings were loose fields of `Context` and `Stage`, which `assistant.py` and `crew.py` copied by hand. Most were never cleared, so a report also held what its process had read before.
- Nothing said what a stretch had needed.

## The design

**A unit** (`sharing/units.py`) is a payload, or a run of siblings with what is under them. Its name is the path of its first prim. A run ends before a prim whose
path has a hash that 32 divides, at a payload, where the walk climbs above the run's first prim, or after 256 prims. An instance is one prim of a run.
What a payload or a root of skeletons holds is divided in the same way, into units that lie within the outer one. `UnitReader.read` is the only loop, alone and in an assistant.
A stretch is now only a batch of units for one assistant.

**Findings** (`findings.py`) are a dataclass whose fields all merge by `|=`, so a new finding is one line. An assistant's `Report` is a unit's turns and its findings.

**Findings must not depend on what was read before.** A material or a prototype is read once, and later units look nothing up. So readings nest in a `Notebook`:
whatever keeps a result also keeps the findings of its reading, and recalls them at each use. These places do so: `Stage.find`, `Stage.load_whole`, `Looks`, `SceneWriter` for
prototypes and their identities, and `Descent` for a unit's ancestors.

**What a unit needed** is four of its findings.

| Finding | Noted by |
|---|---|
| `files` | `composition/sources.py`, for every layer that an arc brings in, every clip, and MaterialX files with their includes. Images and grids are noted where they are located. |
| `needs` | `Stage.find`, for materials, nodes, collections, rigs, prototypes, fields and light filters. `sources.py`, for classes and internal references, even if they do not exist. |
| `is_animated`, `uses_shutter` | As before, but for each unit. |
| `claims` | `Names`, for each name that the unit used. |

### The look-ups by path

Each look-up outside `stage.py` was read. Nearly all are of the prim itself, of a prim above or under it, or of a target that `load_targets` has passed to `Stage.find`. These are the others.

| Look-up | What was done |
|---|---|
| `composition/overrides.py` searches all under a stray override's parent | It notes a need of that parent. |
| `composition/detail.py` numbers a prim's children | It notes a need of that prim. |
| `shot/roster.py` finds the materials of an instance's hidden parts | **Not noted.** It affects only `roster` and `glow` records. |
| `shot/namesakes.py` reads hidden prims in a fork | **Not noted.** It affects only the order of `claims`. |
| `composition/particular.py` counts a prototype's instances on the whole stage | Not noted. It only enforces a limit. |
| Cameras, render settings, the members of light links, and `Roster.add_hidden` | They are read outside the units, before or after the walk. |

## The key

`UnitKeys.of` (`sharing/keys.py`) takes a unit and the findings of a reading of it. It loads nothing, so a later run can make the key again from stored findings. It is a digest of:

- the request, but for its frame, memory and threads, and the purposes and colour space that the render settings choose;
- the list of the stage's own layers, and their metadata;
- the paths of the unit's prims;
- what each of the stage's own layers says at each of those prims, at each need, and above them. An empty `over` says nothing;
- the size and times of each of its files;
- the frame if the unit varies, and the shutter if the unit used it.

The names in `claims` depend on earlier units, and are not in the key. A stored report holds only if `Names.adopt` accepts them, as for an assistant's report.

`Request.lists_units` writes each unit's key and needs as a record. `tests/system/usd/test_usd_units.py` uses that on a stage with 20 cases of composition, each twice.
It checks each unit's needs, makes each kind of edit, and makes seeded random edits with and without assistants and spare memory. No unit may have other records under the same key.
It compares geometry, instances and materials. It does not compare lights, or `roster`, `glow` and `warning` records.

### What reads everything again

The key changes for every unit after a change to the request, to the purposes or colour space, to the list of the stage's own layers, or to the metadata of one.
An edit at a prim changes every unit under it, and so does any edit within that prim's variants. A class or a collection changes only the units that needed it.

**The key does not cover these, so a cache must itself read everything after them:**

- Another version of Ferry, USD or MaterialX, another colour configuration, or a change to a studio's MaterialX library.
- A file that was missing appears, or a UDIM set gains a tile. The `file` records list those places.
- An asset path resolves elsewhere though no layer has changed: by a search path, a link or a resolver.
- A change to a file that no unit lists.

Two gaps were known and untested, and have since been closed ([one](usd-memos.md), [the other](bugs/scene-depends-on-who-read-what.md)). A reference to `</A/B>` depends on the files that `/A` refers to, and USD drops those from the prim's index while they say nothing about `B`.
And `Stage.is_animated` still tells whether any earlier unit varies, which decides some refusals (`controls/subjects.py`) and some `roster` records.

## What each feature adds

| Feature | What it adds | Its files |
|---|---|---|
| Reading only what changed | A store of `Report`s by unit name. `Crew` asks it before reading, and passes a report that holds to `Crew._take`. It must keep the records of materials and prototypes by their keys, since only their first user's report has them. `glow`, `warning` and `file` records are also written only once. Prims that are handed back, such as lights, are read each time. The units within a payload need reports of their own. | A new `sharing/cache.py`, `crew.py`, `assistant.py`, `keys.py` |
| Units as deferred mesh sources | A request for some units by name, since `UnitReader` may leave any out. The `unit` record ends a unit's records, and the importer offers each unit to `SceneSink::defer`. A reader must be given the names that earlier units claimed. | `request.py`, `reader.py`, `../stream.cpp`, `../usd_importer.cpp` |
| One pass for all frames | A unit reads its own hidden prims, and gives the roster's entries as findings. `hidden`, `passed_by` and the uses of `Stage.is_animated` during the walk then go, and with them the two look-ups that are not noted. | `findings.py`, `world.py`, `composition/traversal.py`, `composition/hidden.py`, and in `shot/`: `roster.py`, `namesakes.py`, `lasting_names.py`, `early_shutter.py` |
| Several passes from one reading | The part of `translate` after `read_world` runs once for each pass, from the whole stage's findings, objects and lights. Passes share a reading if they give `UnitKeys` the same settings. | `translation.py`, `shot/settings.py`, `shot/linking.py`, `shot/visibility.py` |

## The figures

The stages are layered as a studio's shot is. `small` has 5,000 meshes, `many` has 300 tiny payloads, `city` has 12 heavy ones, `crowd` has 30 skins, and `copies` has 10,000 native instances.
The machine was so busy that runs by turns differed by a third. So the two versions ran at the same time on one core, three times. The figures are the CPU time of one process, over that of 194cba66.

| Stage | As it is now | With sources always noted |
|---|---|---|
| `small` | 1.03, 1.04, 1.05 | 1.05, 1.07, 1.07 |
| `many` | 1.06, 1.08, 1.10 | 1.13, 1.16, 1.23 |
| `copies` | 1.02, 1.04, 1.05 | 1.10, 1.15, 1.20 |
| `crowd` | 1.02, 1.04, 1.05 | 1.06, 1.09, 1.09 |

These are one run each, and the seconds include starting the translator.

| Stage | Units | CPU s | With sources and keys | Keys changed by the next frame | By a light's edit | By a moved prop |
|---|---|---|---|---|---|---|
| `small` | 187 | 7.0 | 10.1 | 1 | 1 | 1 |
| `many` | 703 | 3.6 | 4.4 | 1 | 1 | 1 |
| `city` | 44 | 1.2 | 1.4 | 1 | 1 | 1 |

A key exports the layers' opinions as text, which is exact for every type of value, and slow for large arrays. A cache should keep the digests under each layer's stamp, and hash arrays as bytes.

### Unloading idle payloads

USD takes longer to load a payload, the more are loaded, so loading all of a stage's payloads was quadratic. `Stage.finish` now unloads the payloads that have been read whenever 256 have gathered,
but for instances and those that another prim needs. With 4,000 tiny payloads, one process composed for 27.0, 29.6 and 30.4 CPU s before, and 6.4, 6.1 and 6.3 after. The rest of the walk took 41 to 44 s either way.

### A lock for each batch, which did not pay here

A push's plan takes a task's lock for every triangle. Commit a23bb0d9 takes it once for each batch, and was reverted. An earlier trial on five cores had cut the client's CPU time for 22 M triangles from 61 and 68 s to 38 and 32.
That gain did not appear in these first pushes, by turns, on a machine whose load was about twice its cores or more. Threads that seldom run together seldom contend for a lock, and it was [timed again](usd-memos.md#the-figures) on an idle machine.

| `city` | The client's own CPU s, as it is | With the change |
|---|---|---|
| 5.5 M triangles, on 8 cores (a first version, which did not copy the items) | 9.1, 8.5, 9.2 | 9.6, 9.8, 8.9 |
| 13 M triangles, on all cores | 21.8, 23.3 | 22.8, 23.6 |

## The options that lost

| Option | Why it lost |
|---|---|
| Noting sources in every reading | It cost up to 23%, for a list that nothing uses yet. It is tied to `lists_units`. |
| Entering every prim through `Descent`, with findings of its own | It cost 8 to 14% on `small`, against 5 to 8% when a run's leaves take the plain walk, both with sources noted. |
| Testing for arcs before looking at a prim's index | The four tests took 3.2 microseconds, and the index 3.9. The tests also miss a prim that was relocated. |
| Cutting by a hash of the name alone | Not built. The parts of many assets have the same names, so all or none of them would start a run. |
| Forgetting materials and prototypes after each unit | Not built. It needs no recalling, but reads a heavy prototype again for every 32 instances. |
| Listing only the layers that have an opinion about a prim | Not built. An empty layer may gain one. |
| Clearing `Stage.is_animated` for each unit | Not built. A prototype that a still unit reads first would then escape refusals that it gets today. |

## Wrong guesses

- Noting sources was expected to cost 2 or 3%, since it takes 6 to 11 microseconds a prim in a tight loop. Within a reading it took about three times that.
- The first test of needs passed with two of the recalls removed, those of prototypes and of ancestors. It now has a case for each.
- An `over` in a weak layer changes the order of siblings, and so the cuts. An edit in a stronger layer does not.
