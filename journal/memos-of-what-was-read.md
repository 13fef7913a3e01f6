# A memo is of what was in fact read

**Topic:** Importing and baking. **Question:** How does a push equal a fresh bake, even after an edit during an earlier push? **Answer:** A reading notes each answer that it used, one look at a file serves its key and its check, and doubt leaves no memo. **Key number:** 10 of 10 testers' scripts hold

**Decision.** Nothing is looked up a second time for a key's sake. A memo holds while the outside world gives the answers that its reading had.
**Date:** 2027-01-10. **Status:** in use. It replaces the rules for files, searches and tiles of [the memos' design](usd-memos.md).

Paths on this page are under `src/import/usd/translator/`.

## The problem

Testers found eight ways to a stale scene, of three kinds.

- [A key was made after the reading](bugs/publish-during-a-push-poisons-later-pushes.md), so a publish between the two spoiled every later push.
- A key left out something that USD reads: [clips](bugs/push-misses-a-clip.md), [a name's expression](bugs/push-misses-a-layer-that-an-expression-names.md), or [a setting](bugs/usd-setting-reaches-anothers-push.md).
- A result depended on [what its process had read](bugs/scene-depends-on-who-read-what.md), or [loaded](bugs/push-forgets-what-a-payload-said.md), before.

## The design

| What is asked | What the reading notes | When it leaves no memo |
|---|---|---|
| An image's, a grid's or a document's name | The file that it used, or that there was none | |
| A UDIM set | The tiles that it used. A process lists each set once, and the memo's check calls the same function. | |
| The name in an arc or of a sublayer | USD does not say which name gave a layer. So each name is evaluated and resolved. | A layer that was read is the answer to none of them |
| Clips | Every name of every set in use, found or not | A template under a studio's resolver, since USD chose its files earlier |
| A studio's resolver | Each answer, USD's and the translator's | One name has had two answers. None of that push's memos is stored. |
| A file's content | Its size, inode and two times, from the process's first look | The file, or a link or folder on the real way to it, may have changed since the translator began |

The last row needs a clock, since USD opens a layer before the translator knows its name. If the times show a change, the command fails. If they only fail to rule one out, the stamp is one that never comes again.
That is so for a time in the future, for a recent time in whole seconds, for the last minute on a file server, and for a folder that was written to when its parent was too. After the first look, changes are found by comparing looks, with no clock.
One gap is left: a file server's clock is over a minute behind, and a layer is replaced between USD's opening it and that first look. None of this was tried on a real file server.

The same record goes to Ferry as `file` records (`composition/changes.py`), by which a sequence keeps to one version.

**Earlier releases' memos** are never seen, since the cache's keys are salted with the build's id. **Settings** of USD, its version and its plug-ins are in every slot's name.

## The check

With `FERRY_CHECK_MEMOS=1`, a push that replayed a memo bakes the stage again without any, and compares the ids. If they differ, it does both again, since a file may have been saved in between.
It fails only if the same two ids come twice. The system tests' harness sets it.

## The options that lost

| Option | Why it lost |
|---|---|
| Making a memo only if the stamps were known before the reading | It needs no clock, but the first edit of a stage would cost a whole reading. Not built. |
| Opening each layer before USD does | Finding the names means opening every variant and nested payload, which is what units avoid. Not built. |
| `ArResolverScopedCache` for the whole reading | It would give one answer for each name. But it ignores the resolver's context, and as far as we know keeps every package open. Not built. |
| Digests of the files' content | A push would read every unchanged file. |
| Having the check compare records, not ids | Replayed records come in another order, with other first users. The id is what is promised. |

## Other sources

The stamps of pbrt's and glTF's files, of images and of grids were read for the same mistake, and do not have it. Each is taken from a descriptor before the reading, has the inode and the time of the last status change,
and is compared with the descriptor after each read ([an earlier fix](bugs/poisoned-stamp.md)). Only `--copies` goes by size and time, and only within one push. Grids have no summaries.

## Blind edits

`tests/system/blind_stages.py` draws a show from a seed: references, payloads, classes, variants, instances, relocates, clips, expressions, offsets, search paths, links, tiles and MaterialX files.
An edit draws one choice again. `system.usd_blind_edits` compares a push with a bake after each, on one core or four, and also makes edits while a push waits for a payload.

About 190 shows were run, as the generator grew, with 11 comparisons each, and 22 more with edits during pushes. Thirty of the 190 had the bake unload every payload as soon as it could. Five found a difference. Three were
[results that depended on who read what](bugs/scene-depends-on-who-read-what.md), and two [relocated a part out of an instance](bugs/prim-lacks-its-opinions-in-another-payload.md). None found a stale key. One was `Stage.is_animated`, which [the units' design](stage-units.md) had left in doubt.
That design's other doubts, the look-ups of `shot/roster.py` and `shot/namesakes.py`, gave no stale memo, though the shows have hidden parts and glasses of one name.

## What it costs

These are the client's CPU seconds, with its translator, from `bench/usd_edits.py` on four cores: the least and the most of three runs by turns, of a7ecc76e and 2372e5ce. The machine's load was three times its cores, so runs differ by up to a third.

| Stage | A first push, before | Now | A moved asset, before | Now | A light, before | Now |
|---|---|---|---|---|---|---|
| `sketch:0.25` | 3.9 to 4.5 | 3.9 to 5.1 | 2.7 | 2.7 to 3.5 | 0.6 | 0.6 to 0.8 |
| `many:0.3` | 4.3 to 4.4 | 4.1 to 4.9 | 5.3 to 5.8 | 5.2 to 6.7 | 0.7 to 0.8 | 0.6 to 0.8 |
| `small:0.1` | 7.1 to 7.6 | 6.5 to 7.3 | 3.9 to 4.4 | 4.0 to 4.1 | 0.8 | 0.8 |
| `crowd:0.15` | 2.2 to 2.4 | 2.1 to 2.2 | 0.5 to 0.6 | 0.6 | 0.6 | 0.5 to 0.7 |

The differences are within that noise. In a profile of `many:0.3`, looking for borrowers is 2% of the translator's time, looking for relocates 1.5%, and all the noting of sources is 3.5%.
Checking a UDIM set takes 1.8 ms in a folder of 1,000 files, where the old listing took 0.6.

These kinds are now read at every push: a payload whose loading met a fault of composition anywhere on the stage, and a unit with a file that a file server has had for under a minute.

## Wrong guesses

- `UsdStage::FindLoadable` looked like a cheap way to ask whether a stage has payloads. It walks every copy in a nest of instances, and a test with 36^7 of them never ended.
- Noting every absent clip as missing seemed the safe side. It stopped a sequence whenever a simulation wrote a later frame. Only the clips next to the frame are noted now, and the others are only in the key.
- Subsets were first looked at only under meshes. A blind edit found a cube that had one.

**Attempts to break it.** An independent tester's 120 pushes of edited stages with relocates and classes each had a fresh bake's id, and 26 public stages kept 0.3.0's pixels.
[A `cp -a` beside an asset](bugs/publish-beside-an-asset-fails-a-reading.md) during a bake is still taken for a change.
