# Fuzzing, sanitizers and a siege

**Topic:** Testing. **Question:** Can hostile bytes crash a node? **Answer:** Fuzzers cover the inputs and the wire, under sanitizers. **Key number:** 11 findings in the first runs

**Decision.** Fuzzers cover the input formats and the wire, and run under the sanitizers.
**Date:** 2027-01-04. **Status:** in use.

An artist can push any bytes under a right checksum, and a crash on them takes every worker that
traces the scene. Before this, blobs had been tried only with single flipped bits.

## Reaching deep

**The wire.** Made-up messages stop at the checks of term, session and ticket. So an input is a list of
changes to the messages of a real push and job in the simulator, with fields chosen by reflection. That
reaches 45,000 edges, but at 2 to 6 runs a second, so rays and the small records have fast fuzzers of
their own. The first farm's job was done in 0.2 s and lent nothing; counting its messages by kind showed
that. A slow keeper did not help. Workers of 512 KB and 20 bounces did.

libFuzzer's default schedule took 62% of the API fuzzer's time, and the target 19%. Without it the runs
went from 3 or 4 a second to 15.

**Fixed inputs for CI.** `-seed=1 -runs=N -use_cmp=0` (7b0ae66) was not repeatable: in two runs, 7 of 13
fuzzers ended with different coverage, and so had tried different inputs. CI's inputs now come from the
seeds and the mutators alone (5de4b53).

## Ten minutes each

On a machine loaded to twice its cores, under `nice`, most from the corpus of earlier short runs.

| Fuzzer | Inputs | Edges | Found, in these runs or the shorter ones before |
|---|---|---|---|
| framing | 807,363 | 257 | |
| http | 1,622,697 | 1,435 | |
| record | 5,992,854 | 2,118 | 1 |
| rays | 275,348 | 2,920 | |
| wire | 1,293 | 45,557 | 2, 3, 4 |
| api | 3,102 | 42,052 | |
| blob | 129,775 | 4,801 | 5, 6 |
| push | 5,034 | 39,934 | 7 |
| shot | 548,183 | 7,516 | |
| pbrt | 32,984 | 13,491 | |
| gltf | 69,750 | 11,948 | |
| ply | 991,672 | 1,170 | |
| image | 523,857 in 330 s | 1,490 | 8 to 11, each of which ended an earlier run |

1. Two sums that could each be written added up to one that could not, and failed an assertion.
2. `Ticket` was packed, and references were bound to its unaligned members.
3. A plan with a bad scene id left a half-made entry, which `BlobSync` read through a null pointer.
4. A retry that started while no job was in line read the front of an empty list.
5. With a forged blob, the light tree drew an empty lane, went back to the root, and never ended.
6. An index's origin that was out of range failed an assertion in the light tree.
7. A texture that matched its id, but whose pages failed their own checksums, was taken for damage,
   checked, found sound and asked for again, for ever. The server now hashes the blob with the very bytes
   that it read. If that gives the id, no copy can be better, and the job fails.
8. stb_image 2.27 writes past a JPEG's Huffman table. Checking the segments first would have meant a
   second parser that must agree with the first, so JPEG went to libjpeg-turbo (f2551ec).
9. stb copies nothing to a null pointer for an empty PNG chunk.
10. OpenEXR made room for a tile of 2.7 GB in a file of a few hundred bytes.
11. It also allocates an attribute at its stated size. Ferry's check of those could be led astray by an
    attribute of a known type and the wrong size, and did not look at a second part's header.

Reading showed one more: a worker's scene part that named a missing asset failed an assertion in the
leader. The wire's fuzzer has had far too few runs to call the wire clean, and it sends no harbor parts.

At 3f831da `image` and `task` ran their ten minutes with no finding, over 574,000 and 340,000 inputs. `wire` found one
more after 345: a worker that claims no memory made the leader divide by zero. It manages about two inputs a second, so it is far from proving much.

## Threads

oneTBB's library is not instrumented, so the thread sanitizer called every handover of a task a race.
Suppressing the library's frames would hide all races in tasks. Instead six of its functions are wrapped
at link time to declare the handovers, and a planted race between two tasks is still reported. Three
suppressions remain. No race was reported in 411 tests, nor anything by the address and undefined-behaviour
sanitizers in 541: those of the layers that have threads or read input, and some on real farms. The rest
are untried. One test of the old status page failed under the thread sanitizer alone, with its matcher's text
overwritten and no report. The cause was not found before that page was replaced.

## The siege

`tests/system/siege.py` holds about 15,000 connections to a farm's 13 ports, from before a submit until
the image is fetched. Before the ports had limits the frame survived, but a coordinator reached 591 MB.
With them (9efc7b8), peak memory in MB:

| | Worker | Coordinator | etcd |
|---|---|---|---|
| Open farm | 56 | 109 | 96 |
| With secrets | 30 | 49 | 69 |

The first siege dialled 127.0.0.1, where etcd does not listen, and passed. Now every attacker must have
connected before the frame starts. With etcd held to 1,024 descriptors, fewer than the crowd, the frame
still passed; a change of leader at such a time is untried.

## Reaching the newer code

The fuzzers' scene had stayed as it was while Ferry gained motion, nests and a store. They now use the probe's own bake and all its shots, and the
released scenes. Counting what each really reached showed three more gaps, none of which had failed anything:

- The seeds of `api` named job 1. Since job numbers are drawn, no request of theirs had met a job.
- The page cache of `rays` had no room, so no hit with a texture was ever shaded.
- In `wire`, with the new scene, no steal got a piece until one worker was 40 times as slow as the others.

| Fuzzer | Inputs under ASan, in 15 or 20 minutes | Inputs in an optimised build, with no feedback |
|---|---|---|
| `blob` | 23,072 | 471,559 |
| `rays` | 75,534 | 2,630,569 |
| `shot` | 63,864 | 218,497 |
| `push` | 3,097 | 16,338 |
| `api` | 1,051 | 7,798 |
| `wire` | 677 | 3,778 |

The machine was busy. The runs under ASan came before those three gaps were closed. The optimised runs came after, but for a third of those of `rays`.
The one finding, [a deep errand](bugs/deep-errand-fails-job.md), came from an optimised build, which tries 4 to 30 times as many inputs in a second.
ASan reported nothing in the simulations, backups, restores and denoised frames that were run under it.

`worker.ProbeShots/EveryEdit.*` traces each edit of the probe's shots with what the unedited one has kept. With a term taken out of `terms_of_trails`, it
fails for the lobes' factors and for unshaded lights. It does not for blockers, so the probe's shots do not yet show that term.
