# What the testers of 0.4.0 tried and found

**Topic:** Testing. **Question:** What did independent testers find before and after the fixes of sequences, outputs and pushes? **Answer:** Plain jobs were never wrong. Nearly every find was in a sequence, an importer, Blender's add-on or a fix of that day. **Key number:** 1,722 images exact under 261 faults

**Decision.** Each find has a file in [bugs/](bugs/README.md). **Date:** 2027-01-10. **Status:** done.

No tester wrote any of the code. All ran real processes on one machine of 32 cores, at a load of 100 to 190, so nothing here is a timing.

## Before the fixes, at a7ecc76e

The reviewers' lists of wrong pictures and smaller faults were run first, and 3 of their 70 scripts held.

| Part | What held | Finds |
|---|---|---|
| The core, under faults | Eleven runs of 4 to 30 workers had 261 faults of 28 kinds and over 13,500 commands. 1,722 images, 1,400 previews and 4,634 readings of written files were exact. The checker caught 21 falsifications of a record | 8 |
| The clients, shadow catchers, deep images and data layers | 356 frames of 89 random scenes were the same on a farm as on one machine | 11, six of them in Blender's add-on |
| The operator's tools | Five upgrades from 0452dc73, in place and by a restore; two more with eight kills of the leader each; going back; 165 commands on a full disk; the bundle in an empty root | 11 |

The tester of the core also read the four arguments that a bug has no fix. None covered all of its bug.

| The bug | What the argument left out | Now |
|---|---|---|
| [Nobody who is up knows of a change](bugs/nobody-up-knows-of-a-change.md) | A coordinator that kept running knows, and so could the store | Both keep copies |
| [A backup follows most workers astray](bugs/backup-follows-most-workers-astray.md) | The true store has probes that the copy never had | One worker that sees them stops the backup |
| A replaced farm that is cut off from the store takes orders | A farm that had seen the claim forgot it at an election | It is recorded |
| Workers that are all given notice have no heir | [An heir may come within the notice](bugs/workers-miss-a-late-heir.md) | They wait for one |

That tester's record broke no promise. Its scripts broke P2, P11, P51, P55, P107, P115, P124, P168, P170 and P174 of the reviewers' list, and it judged about 85 more to hold. It did not judge the rest.

## After the fixes

| The fixes | What held | Finds |
|---|---|---|
| Request keys, one version, passes and patterns, the last workers | 16 kinds of publish between two tasks were refused, and 480 raced Saves lost nothing | 6, five of them new with the fixes |
| The outputs, and memos of USD stages | The later sequence won 73 rounds under faults. 120 pushes of edited stages equalled fresh bakes, and 26 public stages kept their pixels | 6 |
| The admission of sequences | 21 sequences wrote 168 exact files through 38 kills of the leader, 27 of workers and two upgrades | 3, all new with the fix |
| The other keepers of records, remounts, and the quarantine of half-alive machines | Restores, moves of the store and 21 backups were right. No sound machine was put out in about 25 small farms | 5 |

Two of those finds had been hidden by tests that were replaced with weaker ones. `test_released_sequences` is still weaker than when it was first written, because 0.3.0 kept nothing of a sequence's freed frames.
The simulated lighter had been loosened to resend lost blobs in any state, and again does so only for a paused sequence. A tester read the changes to `HostedJobs`, `LastingFault` and `Membership`, and found none less strict.
In `written_sequences.Files` an artist no longer overwrites an operator's file, since that is now refused.
The test that a sequence reads an image once used to save all its images again in between, which is now refused as two versions. It removes them instead, and a second test demands the refusal. Nobody else has checked these two changes.

Nobody but their authors has tried the fixes of a light cache's training, of the writers' memory, or of Blender's add-on. The same goes for the fixes of these four testers' finds.

## Where the work stands

All 43 scripts of the reviewers' list of lost and stale frames hold on the code of 01075757. The four of half-alive machines held on their author's branch, as did those of admission and of the writers' memory, except that nobody ran the one with a frame of over 5 GB.

The reviewers' load and checker then ran on 01075757 with three new seeds, 93101 to 93103. They had sequences in shared folders, edited stages, outputs that failed, a store in a folder and in a bucket, a restore and rewinds of etcd.
Under 60 faults no rule was broken, and 953 images and 2,591 readings of written files were exact. The first start of seed 93103 failed before any load, because the program was being linked again. `./run demo` rendered an exact frame.

These are still to do.

- A recorded run whose outputs are in a bucket, which that load cannot do. And a new tester's attempt at the fixes that are named above as untried.
- The half-alive faults on 400 real workers. No real machines were used, and the quarantine's sensor for links has met only network namespaces and the simulator.
- What the fixes cost the main job, by turns with 0452dc73. Only the guards were run, and none of the 42 failed.
- The other 67 scripts of wrong pictures and smaller faults, the older stalls, a verdict for every promise, and a shorter manual.
- The [open bugs](bugs/README.md#open). Two cases of [the change that nobody knows of](bugs/nobody-up-knows-of-a-change.md) have a fix that is yet to be tried.

## Leads that nobody has followed

Most come from reading, or were seen once.

- `farm up --dir . --secure` replaced `server.key` and `server.pem` in a `secrets` folder that had been made for another farm.
- A backup that is made between the copy of a store and the move is not listed afterwards, and the doctor exits 0.
- `--allow outputs --exr-compression dwaa` exits 2 on a stage with a variable of `st` or `crypto_material`, which 0452dc73 rendered without those layers.
- A refinement's size is judged by two example frames, so a keyed kind of light cache might pass and then wait. A keyed resolution was tried, and is refused.
- A sequence may wait if every worker that can denoise leaves after its submit.
- With tokens, a refinement is not checked against the files' owners, so that of a sequence from before the upgrade is accepted and then fails. An artist's own file that was copied without its attributes refuses her submit.
- `OutputFile::look` asks who owns a file before it asks whether that is later, so a restored artist's sequence may fail at an operator's later file.
- In a versioned bucket, a key that is also a folder of other keys paused its sequence with "another writer keeps changing it".
- A file of `--versions` is opened for writing, so tasks that run as different users may fail.
- `History::dated_copies` dates nothing while an earlier recall is open, so a second rewind under a wrong clock may misorder.
- The simulator's mix of rewinds and reclaimed workers can break the invariant "a tile's keepers are different members". It still loses a change in 4 seeds of 75 with no store, and in 1 with a store.
- `--sequences --seed 2067` runs out of time on workers of 512 KB.
- With a slow link and a cut at once on four machines, one frame took 33 s for 3 s. A throttle on one worker of a shared disk is not detected.
- A lone coordinator under a new name never moves the outputs while the records name others that are gone (`fixes2/gone_coordinators_vote_on_the_outputs`).
- One small blob was still in the store 100 s after everything was removed, in one run of five.
- Two runs of one tester's loop of faults ended with no coordinator answering. Their logs were not kept, and four later runs were clean.
- `verify` of a cancelled job exits 1, which otherwise means "not equal".
- A `shadow_matte` with a black `background_color` catches no shadow, and says nothing.
- `wait --ocio-space` starts a process for each layer.
- Not tried: deep sequences in a bucket through a restore, a frame of over 5 GB, a real Slurm or systemd, and `live` and Hydra with the new layers.
