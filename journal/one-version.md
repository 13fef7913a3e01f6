# Holding a sequence to one version

**Topic:** Clients and operations. **Question:** How do the frames of one command, and the tasks of one farm manager's job, come to be of one version of their source? **Answer:** Each reading reports all that it found, and is taken only if all that earlier readings found is still true. Tasks share that record in a file. **Key number:** About 45 ms for the first frame of a large source, and 6 µs a file for each later one

**Decision.** `SourceVersion` (`src/base/system/source_version.h`) keeps the files, missing places, sets of tiles and resolver's answers of every reading. No clock takes part.
**Date:** 2027-01-10. **Status:** in use.

## The problem

Five fixes in a row had each added one more sign of a change: a file's size and time, a new file with a known name, its folder's time, a resolver's answer, and the time of a launch.
Testers [went round all of them](bugs/sequence-misses-a-publish.md) with a new tile, a moved link, `rsync -a`, and an edit that keeps its time.

## The rule

A reading asks questions: what is in this file, is there one at that place, which tiles has this set, where is this asset. After each reading, its answers must equal the earlier ones, and the earlier ones must still hold.
So all the frames so far show the source as it is at that moment. A file that no frame has read may change freely, as a simulation's later caches do.

The second half matters when each frame has files of its own. If `latest` moves between two frames, no file is read twice, and only the earlier frame's files show it.
A file that has merely gone is passed over, so that old caches may be cleaned away.

## What stands for a file's content

| Option | For | Against |
|---|---|---|
| Size and modification time, as before | Free | It misses an edit that keeps both, and a link to a version that has the same |
| The whole status, with the inode and the time of the status | Free, and misses nothing. A push trusts it already | A backup's hard link or a `chmod` stops a sequence, [which was once a bug](bugs/backup-link-stops-a-sequence.md) |
| A digest of every file | Exact both ways | A push reads no unchanged file, and this would read a studio's 1.5 TB for each command |
| Read an earlier frame again, and compare the scenes' ids | It needs no record | Twice the reading, and one frame says nothing of the others |
| **The whole status, and a digest of the smallest 256 MB that each reading adds** | Layers and shots may be touched or copied | A large texture's `touch` stops a sequence |

The three in the middle were judged by arithmetic, and never ran.

At first any new status of a file with no digest stopped a sequence, and a tester showed that a backup's hard link then did, for any large shot. So a new status is let pass if the inode, size and modification time are the same, and the count of links, the mode or the owner is not.
That could hide an edit of such a file, but only one that restores its size and time, and falls between the same two frames as the link.

## What tasks share

| Option | Against |
|---|---|
| The time of the launch, also against the times of every link and status | It rests on two clocks, and sees no resolver's answer and no removed tile |
| The launcher reads the stage, and gives each task a digest | It would have to read every frame, since each may have files of its own |
| A record on the farm | Jobs are kept for an hour, and a farm manager's job may wait for longer. It would be a new kind of record, with backups and limits |
| **A file that each task locks, checks and adds to** | It needs a shared folder, which the images need too |

A task does this after its reading and before its submit, so of two that read different versions, the later one stops. The file also has the shot, its images, and the id that a scene's name had.
`--saved-before` still does what it says, and OpenCue's launcher gives it too, since the file knows nothing of a save before the first task. Programs use it to get one version, so it also names such a file beside the images.

## A shot's own images

The manual lets an artist edit those during a sequence, since each is read once. But with keys, a later image may be of a new set. So the images that keys name are noted at the start. One that has been replaced by its first frame is refused only if an earlier one has been too.

## Cost

The processor time of `ferry render` of a tiny animated glTF file, in ms, three times by turns, on a busy machine with the files in its cache:

| The source's other files | Frames | Before | After |
|---|---|---|---|
| None | 20 | 208, 217, 174 | 256, 169, 186 |
| 5,000 of 4 KB | 1 | 103, 92, 104 | 129, 135, 137 |
| 5,000 of 4 KB | 20 | 1,389, 1,421, 1,293 | 1,945, 2,022, 1,996 |
| 55, of 100 GB together | 1 | 51, 33, 27 | 73, 79, 74 |
| 55, of 100 GB together | 20 | 200, 244, 196 | 287, 257, 366 |

From a file server, the first frame also waits for up to 256 MB.

## What it does not see

Only the translator can ask a resolver, so it is given the earlier frames' names, and resolves them again after its reading. A task learns those from the shared file as it starts, and so misses the names of tasks that run beside it.
A layer that resolves to no file has no content to compare. Tasks with `--saved-before` and `--detach` have no folder to share, and go by times alone.
