# Reading a stage on all cores

**Topic:** Importing and baking. **Question:** How is a stage of many prims read quickly? **Answer:** Forks of the translator report on stretches of it. **Key number:** 50,000 meshes in 6.7 s, from 29

**Decision.** The walk over a stage is cut into stretches. Forks of the translator report on them, and it takes the reports in order.
**Date:** 2027-01-08. **Status:** in use. A stretch is now a batch of [units](stage-units.md).

## The problem

The [translator](usd.md) took half a millisecond of Python for each prim, on one core.

## What each change gains

The stages are from `tests/system/usd_crowds.py` and `usd_city.py`. The machine was busy, a push had 8 of its cores, and the farm three workers. **Each figure is one run.**

| Change | Measured | Before | After |
|---|---|---|---|
| Long rows in the product of transforms, and no product for a motion that is absent | Translating 2 M instances | 5.8 s | 1.3 s, and 1.8 s in a later run |
| | Pushing them, with nothing to bake | 6.9 s | 3.0 s |
| Eight assistants, and loading a material once for all that need it | Translating 50,000 meshes | 30 s | 6.2 s |
| | Translating 50,000 native instances | 26 s | 5.0 s |
| | Pushing the meshes, with nothing to bake | 29 s | 6.7 s |

The aim was five times, which the pushes miss. Loading materials had been an eighth of the profile, and the rest is flat. All 74 sample layers bake to the ids that they had.

## The options

| | Finding |
|---|---|
| Threads | Python's lock allows one. |
| Every process walks everything, and reads a share of the arrays | Not built. The walk is 40% of the time. |
| **Forks, after composing on one thread** | They share the composed stage. A fork only guesses: the translator reads again whatever has a light, a refusal, an error or a clash of names, so nothing depends on their number. A stage in which every asset has those gains little. |

An assistant's memory has a hard limit. USD might report an allocation that failed as a payload or a value that cannot be read, and a proxy's payload need not be readable. So whatever USD complains of is read again too.

## Built, and not in use: reading only what has changed

Commit 086a1aad, on the branch `unmerged/usd-incremental-pushes`, has not been reviewed or merged. A push there keeps its reports in a folder on the client, with stamps of the layers and files that each
depends on. It defers large prims under a hash of their content, so that readers share them, and sends only a new index if all but the shot is as before. Its version of this entry has the design.

| | First push | After an edit of a light |
|---|---|---|
| 50,000 meshes | 8.1 s | 2.5 s |
| 2 M instances | 7.8 s | 0.82 s |
| 100 payloads, 8 M triangles | 5.1 s | 0.72 s |

The aim was a tenth. Starting Python takes 0.4 s, and each prim outside payloads must still be composed. Sixteen readers were not measured.
