# A tester's runs of passes, compositing files, hosts and trunks

**Topic:** Measurements. **Question:** Do passes, the new EXR files, kept denoising, hosts, held jobs and trunks keep their promises in the hands of someone who did not write them? **Answer:** Under faults, yes. Directed tests found six kinds of wrong answer, which are mended, and one push was too slow. **Key number:** A room that is lit under a door had 46% of its light with the light cache

**Date:** 2027-01-10. An independent tester ran real processes on one machine with a load of 60 to 125, so no time here means much. The directed scripts are not in this repository.
The new promises are rows P188 to P199 of [the list](../tools/history/promises.md). A build that is called *early* was an author's own, from just before its merge.

## What was found

| Find | Promise | How | Now |
|-|-|-|-|
| [The light cache darkened a room that is lit through a gap](bugs/light-cache-darkens-a-room-lit-through-a-gap.md) | P81 | Rooms that differ from those of the cache's own tests | Fixed at 7bfecfba, at the cost of a faint leak |
| [Blender's add-on drew eleven everyday scenes wrongly](bugs/blender-add-on-drops-settings.md) | P197 | 41 scenes, against Cycles | Fixed |
| [Passes did not add up with a light cache](bugs/holdouts-change-the-light-cache.md) | P189 | Two features together | Fixed |
| DWA made a colour above 65,504 infinite, in an early build | P192 | A bright sun | Fixed |
| [A mesh light that is kept out of volumes lit the fog](bugs/fog-ignores-a-mesh-lights-controls.md) | P138 | Other inputs for an earlier fix | Fixed |
| [A push counted one refusal too few](bugs/borrowed-material-loses-its-refusal.md) | P183 | Blind edits | Fixed |
| [A damaged tile did not have the blobs verified](bugs/damaged-tile-leaves-blobs-unread.md) | P18, P52 | The record of seed 10101 | Fixed |
| [A standby that is cut off from the workers delays every fetch](bugs/cut-standby-delays-every-fetch.md) | | The last tester's slow sweep. 98a71f27 has it too | Fixed |

The 27 reproductions of the bugs of 98a71f27 all held at 386401b2. Ten fixes that only their authors had tried were tried with other inputs, and [each bug's file](bugs/README.md) has the attempt. [The changed tests](weakened-checks.md) were read too.

## The records

`tools/history` now has clients for `--write` and for light caches, and `--machines`. Before that option, every real worker of a local farm had the same address, so no real process had used a trunk.
No counter shows a trunk in use. That seed 11005 used them follows from its 32 workers on four addresses, and was not seen.

| Build | Seed | Load and faults | Faults | Commands | Jobs | Broken |
|-|-|-|-|-|-|-|
| 386401b2 | 10101 | Caps, `live`, relights and `--frames`; a lasting `partial-cut` | 5 | 4,933 | 383 | **`saved_data_stays`**, by the damaged tile's bug |
| 056d5df2 | 10101 | The same, after that fix | 6 | 2,758 | 182 | |
| 386401b2 | 11001 | Written sequences and caches; kills, pauses, cuts and an empty disk | 13 | 3,347 | 350 | `supersedes_are_whole`, by the new client's mistake |
| 386401b2 | 11002 | The same clients with a store; outputs and store away, and all workers lost | 9 | 1,634 | 159 | |
| 386401b2 | 11003 | The same clients and denoising, with secrets; power losses and late requests | 14 | 1,805 | 180 | |
| early | 11004 | Held jobs, caches and the menagerie in cgroups of 96 MB; outages and late rays | 8 | 4,367 | 485 | |
| early | 11005 | Trunks and caches; a lost machine, cuts, and a lasting `partial-cut` | 14 | 3,623 | 376 | |
| 4b339169 | 11006 | Written sequences, stages, caches and denoising with a store; sick disks, and outputs away | 10 | 2,699 | 262 | |
| 36a40bc0 | 11007 | Secrets, clocks, small limits, drains, names, gateways, readers, Python and `live`; power losses, etcd's amnesia and notices | 9 | 4,917 | 337 | **`commands_end_cleanly`**, once |
| d319eae2 | 11008 | Caps, written sequences, caches, denoising, relights and `live`; an outage, outputs away, a rotting disk, a restart of all, and a worker gone for good | 10 | 5,483 | 513 | |

The earlier run of seed 10101 had left no command line, so its options were taken from its description, with 90 s of faults. Its lasting cut then fell on a worker and not on a coordinator, and a directed run covered the standby.
In seed 11001 the client tried to supersede a job with another shot file, which rightly cancels nothing. It now keeps the file.

**In seed 11007, one of four readers of a push was killed by the checker after 150 s.** That time spanned five faults, and the reader had taken over the shares of the other three, which had died or given up. It had sent everything, and the farm was baking.
A `generate` beside it took 102 s. Nothing was lost, and the next push of that scene succeeded. The cause was not found, and the run was not repeated. [An earlier run](history-checker.md) failed in the same way, as its case T.

## The verdicts of the last run

Seed 11008 ran on d319eae2, with 1,731 images, 249 of them with a light cache, and 16 written sequences. Each rule covers only a part of its promises, as [the checker's page](../tools/history/README.md) says.
Later commits, among them the light cache's last fix, have had no recorded run.

| Verdict | Promises |
|-|-|
| Held | P1, P2, P4, P7, P12 to P15, P23, P24, P28, P29, P31 to P35, P37, P43, P50 to P53, P55, P56, P63 to P65, P88 to P90, P92, P168, P169, P171 to P175, P177, P181 |
| Not judged by it | All others. The earlier runs above judged the store, secrets, drains, names and gateways. P64 was broken in seed 11007 |

## The directed runs

| Promises | Build | Run | Result |
|-|-|-|-|
| P188 | early | 50 random passes over groups, instances, an instancer and payloads, edited between pushes | All had USD's own members, and the farm's bits were those of `render`. An earlier build had lost the rule for "all the rest" |
| P189 | 36a40bc0 | Two passes, plain, in fog and with two caches | They add up to 6e-8 |
| P190 | early | Two passes of three frames with two shot files, fog and a cache. A disk and the leader were lost twice, and four updates followed. Then 29 odd names | Every file equal, and only changed frames traced. No two passes shared a file |
| P191 | early | A second shot file with patterns in 28 spellings, and a stage with a pass in 11 | The same pixels, or a refusal with its place |
| P192, P193 | early | Seven compressions, with a crop, halves, denoising and OpenColorIO, through `wait`, `preview`, `render` and sequences | Lossless forms equal. `worldToNDC` was right to 0.05 pixels |
| P194 | early | Draft and full by turns, flipped, cut and swapped cache files, a refinement among faults, and eleven denoised groups | The other channels exact, and the groups add up to 4e-7 |
| P195 | 056d5df2 | 39 random publishes of layers, clips and images | All had a bake's id |
| P196 | early | 43 recordings after unsaved edits, with mutes, anonymous layers, offsets and kills | All equal to a saved copy. A flattened copy was a poor oracle, which differed by 6e-8 in six of 25 |
| P197 | early | The eleven wrong scenes again, and five others | Like Cycles, or refused by name. Cycles' film exposure is ignored |
| P198 | early | 24 pauses with kills, drains, emptied disks and other frames, in cgroups of 64 MB | 4 of 4 exact; peak 39 MB |
| P81, P180 | 7bfecfba | Pairs of rooms with gaps and thin walls, against plain frames | Rooms that are lit through a gap had 0.995 to 1.04 of their light. A room with a thousandth of its neighbour's light was 7% too bright. **Two sealed rooms had 0.01% and 0.0006% of their neighbours' light**, where they had been exactly black before that fix |

Not tried: outputs on a full disk or in a bucket, a sequence through a restore, the new EXR forms on a client whose disk is full, a viewer's or Blender's window, and `deep` beside thin walls.
