# A tester's runs of sequences, light caches and USD edits

**Topic:** Measurements. **Question:** Do written sequences, light caches, memos and the roll call keep their promises in the hands of someone who did not write them? **Answer:** Yes, but for one stale scene, which is mended, and a faint leak of the cache. **Key number:** 2 stale scenes in 302 pushes after blind edits before the fix, and none in 242 after it

**Date:** 2027-01-10. An independent tester ran real processes on one machine with a load of 90 to 130, so no time here means anything. The directed scripts are not in this repository.
The new promises are rows P168 to P187 of [the list](../tools/history/promises.md). A build that is called *early* was an author's own, from just before its merge.

## What was found

- **A stale scene** (P183, a33d1f8d). When the first user of an image was hidden, memos kept the image's former name. The id then differed from a bake's, and so did 349 pixels, probably where two faces were coplanar.
  a434685a mends it, and both cases now give the bake's id. Random edits found it: each push followed three blind changes to a stage of some 60 units, whose prims take their materials, prototypes, collections, animations and fields from other units.
- **A faint leak** (P180). A sealed room beside a lit one is exactly black in a plain frame. With an early cache it had sparks, with 0.016% of the lit room's light behind a sheet, 0.025% behind a slab and 0.08% behind a wavy wall. At a2928fd1 those are 0, 0.001% and 0.005%.
  [The bug](bugs/light-cache-leaks-at-a-slanting-wall.md) is open.
- **Missed:** the cache of a33d1f8d was too bright in fog, which its author found. The tester's fog was too thin to show it.

## The records

`tools/history/trial.py` kept every rule that it could judge, in each of these runs. Its clients neither write sequences on the farm nor use a light cache, so the next table covers those.

| Build | Seed | Load and faults | The fault that stayed | Faults | Commands | Jobs |
|-|-|-|-|-|-|-|
| a33d1f8d | 10101 | Caps, `live`, relights and `--frames` | A worker's `partial-cut` | 7 | 3,316 | 266 |
| a33d1f8d | 10102 | A grove, the menagerie and names; late rays, packet loss, narrow links and slow nodes | An etcd member's `one-way` | 12 | 4,341 | 458 |
| a33d1f8d | 10103 | No replicas; kills and packet loss | A worker's `partial-cut` | 8 | 865 | 77 |
| a33d1f8d | 10103 | The same | A worker's `one-way` | 6 | 702 | 60 |

**The first run was repeated on a2928fd1, and was stopped before its end, for want of time.** It had 9 faults, 3,175 commands and 230 jobs. The fault that stayed cut a coordinator off from all the workers, and the other one took the lead.
From then on nearly every `ferry wait -o` took 10 s, even for a finished image of 16 x 16 pixels. The likely cause is that clients try the cut coordinator's gateway first; nobody has checked that, or whether 0.2.0 does the same.
So the last sweep had not reached 15 jobs. Every image that was fetched is exact. The checker reports `jobs_complete` as broken for those 15, and kept the other rules that it could judge. Caps, the census and the nodes' recovery were not judged.

Another load and checker ran on a33d1f8d, with seed 10201, a store, secrets and a restore. It kept 46 rules, and reported P56 as broken. That load is out of date: it puts each try's shot file in a new folder, and
`--supersede` now goes by a file's whole path. The run was not repeated.

## The directed runs

| Promises | Build | Run | Result |
|-|-|-|-|
| P168, P169, P171, P172 | early | A furry character in a room with steam, 12 frames. The source was moved away, a worker destroyed and the leader killed. Then the animation was updated. | 24 files equal, and 8 frames unchanged |
| P170, P172 | early | Some twenty patterns: links, a hard link, a pipe, dots and long names. A file was swapped, and one was damaged. | Nothing outside the outputs; both traced again |
| P174, P176 | 0838419e | Other spellings of one path, a removed scene, and a killed client with a saved layer | All files equal; the old key is refused |
| P174 | a33d1f8d | The leader was frozen or killed six times with a draft file open | 24 files equal, and no draft left |
| P177 | early | Three artists: frames, crops, relights and refinements, through 17 faults | 184 of 184 equal |
| P177, P181 | a33d1f8d | The same with sequences, in cgroups of 96 MB, through 19 faults | 95 of 95 equal, 5 verified; peak 80 MB |
| P177, P181 | a33d1f8d | Trainings of 4 million paths on disks of 130 MB, and of 16 light groups | Jobs queue for room, and end; the two that were compared are equal |
| P31, P177 | a33d1f8d | `live`, with edits of a stage and its shot, through 4 faults | 7 of 7 equal |
| P178, P179, P182 | a33d1f8d | Layers, a crop, a draft that is refined, and a pilot | Held; groups add up within 2e-7 |
| P183 | a33d1f8d | 23 steps with links, swapped folders, search paths, variables, packages and shutters | All gave the bake's id or its refusal |
| P184, P185 | early | Nine edits by three people with tokens, with twins removed in mid-job | All equal; 58 to 94% of rays reused in another run |
| P187 | a33d1f8d | Three frames of a production by turns, in cgroups of 84 MB, among faults | 28 of 28 equal; peak 66 MB |
| P13, P17 | early | Slivers that are instanced, moving, glowing or of glass, in old and new bakes | The bits of 20354d84 |
| P98 | a33d1f8d | A 0.2.0 farm with a finished, a running and a paused job, upgraded among kills | All exact |
| P93 | 0838419e | The last workers had notice as the store lost half its objects, in seven ways | All 307 objects were there each time |
| P134 | 0838419e | Nodes saw a former copy of the store, in five ways | Four backups refused, and one in the true store |
| P177, P181 | a2928fd1 | The three artists again, in cgroups of 96 MB, through 14 faults | 185 of 185 equal, 22 verified; peak 79 MB |
| P169, P172, P183 to P185 | a2928fd1 | The furry character's sequence with a worker destroyed, the nine edits, and both stale cases | All equal, and 8 frames unchanged |

Not tried: outputs in a bucket or on a full disk, a sequence through a restore, `--denoise` with `--write`, and the cache's flicker.

## Changed tests

The tester read the changes to existing tests, and found them as strict as before, with three exceptions that were then mended. The caster's brute force had come to use the product's own pieces of slivers, and now also checks that those move no ordinary hit.
Nothing asserted that a run with no fault traces nothing twice. And two tests of copies during a first pass had gone with their rule, which has since been restored.

## What to do next

**Since this was written,** [a later tester](testing-passes-files-and-hosts.md) has done the first two of these.

Repeat the run of seed 10101 to its end, and find those 10 s. Give `tools/history` clients that use `--write` and `--light-cache`, with rules for P168 to P181. Put the blind edits into `test_usd_memos.py`, since its list of chosen edits missed the stale scene.
