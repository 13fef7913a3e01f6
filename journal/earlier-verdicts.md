# Verdicts on the first 112 promises, up to d44ac740

**Topic:** Measurements. **Question:** Which held up to d44ac740? **Answer:** The first 112, with their evidence, and where the manual promised less. **Key number:** -

P1 to P80 were drawn from the brief, README.md, docs/ and the `--help` texts at 50a9a74, before any of the source was read. The numbers are
frozen: add rows at the end, and never renumber or weaken one. "brief N" is the Nth of the five promises that Ferry was built to keep, which are
the five sections of [docs/promises.md](../docs/promises.md). "Before" means in real time, over all clients. Where the documents promised less than
the brief, the row has the stronger promise, and X1 to X22 at the end give the exception.

Up to P88, the verdicts are those of 4d8e73bb, and only two short trials ran on a later commit, fd56eb4b. "Kept" means only that the evidence from that commit did not break the row. That evidence is of four kinds:

- A rule of [the history checker](../tools/history/README.md), such as `jobs_survive`, in the trials that [the journal](history-checker.md#two-more-checks) lists.
- "The rig": another tester's own load, faults and checker, which the journal describes.
- "Scripts": those with which testers showed their finds in 0cd64f35, and which no longer show them.
- A reproduction of an older bug, such as `import/truncated-usdz`, that no longer shows it. Only those that the column names were run.

The last three are kept outside this repository. [journal/bugs](bugs) has each bug's story, and names the test that takes its place here.

The last column was **not** run for this check. Its trials, reproductions and runs by hand are from fb68cdab, unless it says otherwise. Its system tests, such as `test_verify`, are in
`tests/system`, and CI runs them. "Left to tests" means that a row, or a part of one, rests on those alone.

A row with an open bug is broken, even if no run showed it. So of the first 88 rows, 51 are kept, 17 are kept in part, 9 are left to tests, 3 are not judged, and 8 are broken:
seven by bugs that were then open, and P40 by one that was fixed just after.

**Since then** the bugs that the table gives for P7, P81 and P82 have been fixed. [A later check](history-checker.md#the-last-check) found others, and P48, P81 and P82 are now broken by
newer [known issues](../README.md#known-issues).

## A. Jobs survive and complete

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P1 | An acknowledged job survives any single coordinator or worker crash. | brief 1; promises.md §1 | Once a number is printed, no later `status`, listing or `wait` finds the job unknown, `failed`, or changed in artist, scene or samples. | X1, X2 | kept | kept | `jobs_survive`, the rig, scripts. | `jobs_survive`. Through the API alone, a shot that names an object which the scene lacks was acknowledged, and then failed as bad input. That has been [fixed](bugs/unknown-object-is-acknowledged.md) since. |
| P2 | An acknowledged job eventually completes, with no operator, also while one failed node stays away for good. | brief 1; promises.md §1 | With one worker, coordinator or etcd member killed, frozen, cut off or hung for good, `wait` gives the image. 120 s with no progress is a hang. | X1, X2, X3 | broken | **broken** | [tight-farm-sheds-its-work](bugs/tight-farm-sheds-its-work.md) is open: in the simulator, jobs on workers of 1.8 MB show no progress for 120 s, and then end. No run of real processes showed it. Otherwise: `jobs_complete`, also with a lasting hung disk, the rig, scripts. | `jobs_complete`, `promises/link-drops-large-packets`, `worker/renumbered-worker`, `worker/leftover-worker`, `worker/garbling-disk`, `worker/oversized-tile-state`, `worker/foreign-state-past-end`, `worker/slow-name-lookups`, `coordinator/big-records-stop-elections`, `security/oversized-plan`, `limits/new-worker-fills-etcd`, `limits/one-slow-etcd-disk`, `known/forgotten-worker-returns`. |
| P3 | A job is acknowledged only after its scene is held, its shot is synced on two workers in different failure domains, and etcd has it. | promises.md §1; protocol.md, A job | Cut the power (unsynced writes lost) or destroy one disk or one domain just after the number is printed. The job completes with no push or new submit. | X4 | broken | kept | `jobs_complete` and `saved_data_stays`, with power losses; the rig. | `jobs_complete`, `saved_data_stays`, `promises/copies-in-one-domain`, `coordinator/one-domain-acknowledged`, `finished_work_is_repaired`, with power losses that drop unsynced writes. |
| P4 | A repeated submit with one request key is the same job, and the key is refused with another shot. | promises.md §1; api.md; `submit --help`; pipeline.md | One key gives one number, also when clients race, are killed, or meet an election or a restart. Another shot exits 2. | X5 | broken | kept | `one_key_one_job`. | `one_key_one_job`, `commands_end_cleanly`, `test_scene_names.RequestKeys`, `promises/key-of-another-scene`, `promises/retry-after-removal`, `coordinator/one-key-two-frames`, `client/key-ignores-scene`. |
| P5 | After a power loss or a restart of the whole farm, frames go on from their recorded counts. | promises.md §1; operations.md, Backup and recovery | Drop every node's unsynced writes in mid-frame. Counts afterwards are no lower, and the image is exact. | X6 | kept | kept | `counts_never_fall` and `jobs_complete`, with blackouts. | `counts_never_fall`, `jobs_complete`. Two blackouts dropped the unsynced writes of every worker and etcd member. |
| P6 | `farm up` returns once the farm is ready, and a restarted farm has its scenes and jobs. | operations.md; `farm up --help` | The first `status`, `scenes`, `submit`, `wait` and `preview` after it show every scene held and every job, and call nothing lost. |  | broken | kept | `losses_are_true`, `promises/lost-after-restart`, scripts. | `losses_are_true`, `promises/lost-after-restart`, `coordinator/absent-workers-expire-images`, `operator/upgrade-strands-local-farm`. |
| P7 | Nodes start in any order and may be killed at any moment; none ends by itself, and each comes back into service. | operations.md, opening | No process exits unasked. Once healed, every worker is `up` and every etcd member healthy. |  | broken | **broken** | [founding-stops-if-all-are-killed](bugs/founding-stops-if-all-are-killed.md) was open, and this check showed it. Otherwise: `nodes_recover`, the rig, scripts. | `nodes_recover`, `coordinator/removal-of-many-names-crashes`, `coordinator/name-like-an-id-kills-leaders`, `worker/failed-read-aborts-keeper`, `operator/old-job-kills-every-leader`, `limits/full-etcd-disk-never-returns`, `known/full-disk-abort`. |
| P8 | A dead leader is replaced in about a second and a frozen one in about five; clients follow by themselves, and `wait` waits through pauses and elections. | api.md; `wait --help` | The gap between answers around the fault; `wait` with no `--patience` never exits 75. |  | kept | kept in part | `leaders_are_replaced`, `patience_is_kept`. A killed leader took 1.2 s. A frozen one was not timed. | `test_farm_faults.Leader`, `leaders_are_replaced`, `patience_is_kept`. A killed leader took 1.1 s, and a frozen one 5.3. |
| P9 | A worker whose disk hangs counts as crashed: the frame goes on within 15 s, `status` names it, and it rejoins by itself. A merely slow disk stays in use. | promises.md §1; operations.md | From 15 s into the hang, listings show `disk_hangs` and counts rise. No other worker is called hung. | X7 | kept | kept | `hung_disks_are_named`, scripts. | `hung_disks_are_named`. |
| P10 | An etcd member that returns with an empty, old or damaged disk catches up before it votes or answers. | promises.md §1; protocol.md | After the amnesia faults no job, scene or count is forgotten, and no job number is used twice. | X6 | kept | kept | `jobs_survive` and `nodes_recover`, with empty, old and rotting disks and amnesia; scripts. | `jobs_survive`, `nodes_recover`, `test_etcd_recovery`. One member's disk was also full, damaged and rotting. |
| P11 | No promise rests on clocks agreeing. | promises.md, opening | All other rows hold with clocks hours apart; no image expires early. |  | kept | kept | A trial with `--clocks` and secrets. | Every rule, with `--clocks` and secrets. The etcd members' times of day were wrong too, and jumped. |
| P12 | Killing a client or pressing Ctrl-C leaves its job running, and leaves the farm able to serve everyone. | `submit --help`; pipeline.md | After a kill at any moment, the same key finds the job, and other commands still succeed. |  | broken | kept | `one_key_one_job`, with killed clients. | `one_key_one_job`, `promises/abandoned-push-blocks-drain`, `security/endless-bake-task`. |

## B. The same bits

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P13 | The final image is bit-identical to `ferry render` with the same seed; every sample counts once, whatever crashes or pauses happened. | brief 2; promises.md §2 | Every tile of every file from `wait` or `submit` equals the reference's, read with another EXR reader. | X8 | broken | kept | `images_are_exact`, the rig. | `images_are_exact`, `promises/key-of-another-scene`, `promises/python-fog-not-merged`, `worker/swapped-texture`, `security/forged-blob`. |
| P14 | That holds for every channel, light groups and Cryptomatte among them. | promises.md §2 | As above, with `--aovs`. |  | kept | kept | `images_are_exact`, the rig. | `images_are_exact`. |
| P15 | A refined frame equals one rendered with all its samples at once, and traces only the new ones. | promises.md §2; shots.md; `refine --help` | `refine` against `render --spp N`, also when the old job's disks or scene go meanwhile. |  | kept | kept | `images_are_exact`, the rig. | `images_are_exact`, `test_sequences.MoreSamples`. |
| P16 | A scene baked or generated on the farm, by any number of readers, is the very scene that `ferry bake` or `generate -o` gives, also after an edit. | promises.md §2; importing.md; `push --help` | The id that the farm lists equals that of `ferry info` on a local bake of the files as they now are. | X9 | broken | kept | `saved_data_stays`, `readers_all_return`. | `saved_data_stays`, `client/poisoned-stamp`, `client/copies-misses-edit`, `security/forged-summary`, `operator/bake-cache-outlives-upgrade`, `readers_all_return`. |
| P17 | The image does not depend on workers, threads, memory, regions, replicas, machine or compiler; nor does a bake on `--memory` or `--threads`. | architecture.md; `render --help`; `bake --help` | Equal digests and ids across those settings. | X8 | broken | kept in part | `images_are_exact` and the rig, on farms of several sizes. Not judged: other machines and compilers. | `images_are_exact`, `import/targets-in-unloaded-payloads`. One worker ran on an emulated AMD processor. At b9022938, builds by gcc and clang shared a farm. Not judged: other real machines. |
| P18 | A damaged blob, page, tile state or message never reaches an image; the copy is replaced. | promises.md §2; protocol.md, Scrubbing | Flip bits on one disk. Images stay exact, and the disks are whole again in the end. |  | broken | kept | `images_are_exact` and `saved_data_stays`, with corrupt disks and swapped files. | `images_are_exact`, `saved_data_stays`, `worker/swapped-texture`. |
| P19 | No image mixes two kernels; with the same probe, nodes may be restarted one by one in mid-frame. | promises.md §2; operations.md, Upgrades | A worker with another probe is listed as refused; a rolling restart gives an exact image. |  | broken | kept in part | `images_are_exact`, through `rolling-restart`. A worker with another probe is left to tests. | `test_local_farm.Failures`, `render/probe-misses-features`, `images_are_exact`, through `rolling-restart` and `upgrade`. |
| P20 | Each frame of a sequence equals the same frame of `ferry render --frames`. | shots.md, Sequences | Compare each numbered file. |  | kept | kept | `images_are_exact`, with `--clients sequences`; scripts. | `test_sequences.Sequences`, `images_are_exact`, with `--clients sequences`. |
| P21 | Asking for layers or an overscan changes no bit of the beauty, and passes and groups add up to it. | shots.md | Compare renders with and without. |  | kept in part | left to tests |  | `test_passes`. |
| P22 | `verify` exits 0 if the crops are equal, 1 only if they differ, and 75 if the job is not done; `diff` exits 0, 1 or 2 likewise. | `verify --help`; `diff --help` | `verify` of an exact job never exits 1 and always ends, under faults and when many run at once; of a tampered `--image` it exits 1. |  | broken | kept in part | `commands_end_cleanly`, scripts. Tampered images and `diff` are left to tests. | `commands_end_cleanly`, `test_verify`, `promises/many-verifies-collapse`, `test_diff`. `client/diff-passes-different-files` still reports a bug, in a case that [is itself wrong](bugs/diff-passes-different-files.md). |

## C. Previews and counts

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P23 | Previews show only fully completed samples, and each tile reports its true count. | brief 3; promises.md §3; `preview --help` | Each tile has one count n and equals `render --spp n`; at 0 it is all zeros. |  | kept | kept | `images_are_exact`, the rig. | `images_are_exact`. |
| P24 | Counts never go backward, over all clients, coordinators and routes. | brief 3; promises.md §3; api.md | No status, listing or preview shows less than one that ended before it began. | X4, X6 | kept | kept | `counts_never_fall`, the rig. | `counts_never_fall`. |
| P25 | A count is shown only once two workers have synced it and etcd has it. | promises.md §3; live.md | After one worker loses power or its disk, `lost_tiles` stays empty and `preview` succeeds. | X4 | kept | kept | `finished_work_is_repaired`, the rig. | `finished_work_is_repaired`, after `last-writer-lost` and `blackout-and-lost-disk`. |
| P26 | A deposed leader can neither write nor answer, and every gateway gives the same answer. | promises.md §3; api.md, Bulk data | Ask each coordinator alone during partitions and pauses; counts and states never fall. |  | kept | kept | `counts_never_fall`, with `--gateways`. | `counts_never_fall`, `coordinator/restored-etcd-reuses-term`. |
| P27 | If both copies of a tile are lost, it is traced again; meanwhile `status` names it and `preview` exits 75. | promises.md §3 | Destroy both keepers' tiles. No preview has a lower count, and `wait` is exact in the end. |  | kept | kept | `counts_never_fall` and `images_are_exact`, with `lost-tiles`. | `counts_never_fall`, `images_are_exact`, with `lost-tiles`. |
| P28 | `done` comes with full counts; no count passes the order; `done` and `cancelled` are for good. | protocol.md, A job | Compare each status with earlier ones. |  | kept | kept | `states_are_true`. | `states_are_true`. |
| P29 | An output file appears whole or not at all. | pictures.md | Every file that a client leaves, even a killed or failed one, is a whole exact image. |  | kept | kept | `images_are_exact`, with killed clients. | `images_are_exact`. By hand, 24 power losses of a client's disk left 8 whole files and no other. |
| P30 | The web page shows only recorded samples with true counts, and its Download is the file of `wait`. | web.md | `bands` and `proofs` against the reference. |  | broken | kept in part | `images_are_exact`, on bands. Proofs and the browser are left to tests. | `images_are_exact`, `test_web_page.Frames`, `worker/tile-reads-too-big`, `operator/stale-thumbnail`, `test_every_route.Proofs`. |
| P31 | Every picture of `ferry live` has the bits of `ferry render`; an election or a lost worker only delays it. | live.md, On the farm | After each edit, under faults, the page's `exr` arrives and equals the reference of that edit. |  | broken | kept | `live_sessions_follow`, `images_are_exact`, scripts. | `client/live-keeps-old-sky`, `client/live-solo-shows-all`, `live_sessions_follow`, `images_are_exact`. |
| P32 | A live session has one frame on the farm, cancels it when it ends, and never loses unsaved changes or the shot file. | live.md | Listings show at most one unfinished job of the session, and none after it ends; `NAME.unsaved.json` has the changes. |  | broken | kept | `live_sessions_follow`, scripts. | `promises/live-overwrites-unsaved`, `client/live-drops-page-changes`, `client/live-restore-drops-comments`, `live_sessions_follow`, `test_live.Files`. [live-leaves-its-job](bugs/live-leaves-its-job.md) broke it at b9022938. By hand, a session now cancels its job though the leader is killed or frozen. |

## D. Missing regions

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P33 | If every replica of a region is gone, the job pauses and reports it, with the regions and the machines that had them. | brief 4; promises.md §4 | From 15 s into an outage, every unfinished job of the scene is `paused`, with `lost_regions` and a machine's name. |  | kept | kept | `lost_regions_pause`. | `lost_regions_pause`. |
| P34 | Ferry never returns an image with missing geometry. | brief 4; promises.md §4 | Every image and preview during and after an outage is exact. |  | broken | kept | `images_are_exact`, scripts. [two-far-places-lose-detail](bugs/two-far-places-lose-detail.md) is fixed, which is left to its test. | `images_are_exact`, `import/missing-value-clip`, `import/unknown-prims-vanish`, `import/known-geometry-left-out`. |
| P35 | A paused job resumes by itself, with its counts, when a copy returns or the scene is pushed again. | promises.md §4 | 30 s after either, it is not paused, and it completes. | X2 | kept | kept | `lost_regions_pause`. | `lost_regions_pause`. |
| P36 | Geometry that an importer cannot read is an error, and is never left out; an error exits 2 and leaves the folder as it was. | importing.md; usd.md | Bake damaged and unsupported files. | X10 | broken | kept | `import/missing-value-clip`, `import/short-curves-vanish`, `import/truncated-usdz`. | `import/missing-value-clip`, `import/short-curves-vanish`, `import/truncated-usdz`. |

## E. Overload and limits

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P37 | Accepted jobs are never dropped; overload only queues or refuses new ones. | brief 5; promises.md §5 | At 150% load and with a full queue, every acknowledged job that nobody cancelled gives its image. | X3 | broken | kept | `jobs_survive`, with a short queue; scripts. | `jobs_survive`, `promises/supersede-cancels-another-name`. |
| P38 | A refusal exits 75 with a time to try again, records nothing, and ends when there is room. | promises.md §5 | No listing shows a job whose key was only refused; the idle farm takes it. |  | broken | kept | `refusals_leave_nothing`. | `refusals_leave_nothing`, `coordinator/scene-limit-never-frees`, `client/sequence-fills-farm`. |
| P39 | One artist takes at most half of each limit, and someone who has nothing is refused only by a full farm. | promises.md §5; operations.md | Flood as one artist, then submit as another. |  | kept | left to tests |  | `test_job_control.Limits`, `test_full_disks.Shares`. |
| P40 | A finished image stays for `keep-images` whatever else is submitted; a cancelled or superseded try stays five minutes. | promises.md §5; operations.md | `wait` or `preview` succeeds until the time that `status` stated. | X11 | kept | **broken** | If the coordinators were given two wrong etcd clusters in a row, the workers [deleted the images](bugs/wrong-etcd-deletes-images.md), which were then traced anew. fd56eb4b fixes that, and the same run then kept every tile. Otherwise: `jobs_survive`, the rig, scripts. | `jobs_survive`. |
| P41 | No job starves: artists get equal time, small jobs and first previews go first, and a scene waits at most n + 2 turns. | operations.md; protocol.md, Many jobs, Several scenes | Under steady load every job's count rises; simultaneous finals all get a first preview before any is far along. | X12 | broken | **broken** | [rival-scenes-waste-work](bugs/rival-scenes-waste-work.md) is open: in the simulator, some jobs are late, though all end. Otherwise: `jobs_complete`. Shares are left to tests. | `jobs_complete`, `test_farm_sharing`, `security/wrong-size`, `security/endless-turn`, `coordinator/wrong-image-size-stalls-farm`. By hand, twelve finals that came at once all had previews within 4.4 s, when none had more than 3% of its samples. |
| P42 | A small job on an idle farm does not stall. | protocol.md, Many jobs; live.md | Hundreds of tiny jobs with no fault: none takes a timeout's length (10 s). | X12 | kept | kept | `small_jobs_do_not_stall`. | `small_jobs_do_not_stall`, with 200 frames. |
| P43 | Ray queues are bounded: a worker stays under its memory cap, and flow control cannot deadlock. | brief, Ray queues; architecture.md; `worker --help` | Workers in cgroups, on deep diffuse scenes: no OOM kill, peak under the cap, frames end. |  | broken | kept | `workers_stay_under_caps`, in cgroups of 128 MB. | `test_farm_bounds.SmallCaps`, `promises/small-worker-passes-cap`, `worker/many-jobs-pass-cap`, `security/shared-sky`, `coordinator/small-worker-over-cap`, `workers_stay_under_caps`, in cgroups of 128 MB. |
| P44 | Hot regions get replicas or their work is split, so that their owners do not hold up the frame. | brief, Hot regions; protocol.md, Replicas | A view of one region ends in about the time of others; `explain` shows replicas. | X12 | kept in part | left to tests |  | `test_farm_replicas`. |
| P45 | A scene or shot that does not fit is refused with the figures; one that is accepted can be rendered, also after one worker is lost. | operations.md, Sizing | At the smallest farm that takes the scene, lose a worker; the frame ends. |  | kept | kept in part | `jobs_complete`, with `--grove` and lost workers. Refusals are left to tests. | `test_farm_commands.Refusals`. By hand, the smallest farm that took a harbor lost a worker, and gave the exact frame. |
| P46 | Shots, images, pushes and repairs never fill a disk, and a full disk costs only time. | operations.md, What is stored | No worker is `cannot_write` through Ferry's own data; jobs end once there is room. |  | broken | kept | `shots_fill_no_disk`, scripts. | `shots_fill_no_disk`, `worker/image-outgrows-disks`, `coordinator/push-takes-accepted-jobs-room`, `security/uploads-fill-disks`. |
| P47 | `bake`, `push`, `render` and `verify` stay within `--memory`. | their `--help`; importing.md | Peak resident size of the client. | X13 | broken | kept in part | `import/draco-header-eats-memory`, and nothing else. | `import/instancer-exceeds-memory`, `import/draco-header-eats-memory`. |
| P48 | Everything that is stored is bounded: removed scenes, expired shots, abandoned uploads and bakes, and logs leave the disks. | operations.md, What is stored, Freeing disk | Disk use returns to its old level within the stated times. |  | broken | kept in part | Scripts, on old tile states. The rest is left to tests. | `test_farm_scenes.Removal`, `known/drained-worker-stops-collection`, `coordinator/own-etcd-never-compacted`, `test_copies.LostIndex`. By hand, a log of 80 MB was cut to 4 MB. A worker keeps up to 64 MB of copies of records, which do not leave when their jobs do. |
| P49 | About 400 workers of 16 GB finish a 4K frame of 256 samples of a 1.5 TB scene in under ten minutes; 20 to 100 GB render on up to 1,000 capped nodes. | brief; performance.md | A timed and verified run on real machines. | X14 | not judged | not judged | It needs real machines. | [thousand-workers-lose-their-pages](bugs/thousand-workers-lose-their-pages.md) has its author's runs of 1,000 workers on one. |

## F. What is saved stays saved

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P50 | `push` and `generate` succeed only once everything is synced on two workers in different failure domains. | `push --help`; protocol.md, A push | Just after exit 0, every blob is intact on two disks, also after a power loss. | X4 | broken | kept | `saved_data_stays`, with blackouts; the rig. | `saved_data_stays`, `promises/copies-in-one-domain`, `client/repeated-push-one-copy`, `test_push_identity.Meetings`, and blackouts that drop unsynced writes. |
| P51 | A pushed scene stays, and renders with no new push, until it is removed or its name is given to another. A name means the last scene pushed under it. | promises.md, What is saved; `push --help` | Every later listing has it under the right id; a submit by name renders it. | X2 | broken | **broken** | [nobody-up-knows-of-a-change](bugs/nobody-up-knows-of-a-change.md) is open. It takes an etcd that has gone back in time, and no run showed it. Otherwise: `saved_data_stays`, `names_follow_pushes`, the rig, scripts. | `saved_data_stays`, `names_follow_pushes`, `client/submit-leaves-name`, `client/folder-hides-farm-scene`. |
| P52 | Lost copies of regions, tile states and shots are made again, starting after 10 s, also while another worker stays frozen or away. | promises.md §1; protocol.md, Finished jobs | `regions_short_of_copies` falls to 0 and the disks agree; a second loss after that loses nothing. |  | broken | kept | `saved_data_stays`, the rig's counts of copies, scripts. No trial had an `archive`. | `saved_data_stays`, `promises/dead-disk-counts-as-copy`, `finished_work_is_repaired`, with `archive`. |
| P53 | Removing a scene stops none of its jobs, takes no image without `--images`, and is undone by a push. | promises.md; `remove --help` | Remove in mid-frame; `wait`, `verify` and `refine` still work. |  | broken | kept | `attributes_are_exact`, `commands_end_cleanly`, the rig, scripts. | `attributes_are_exact`, `commands_end_cleanly`, `promises/manifest-lost-after-removal`, `promises/retry-after-removal`. |
| P54 | No blob that a job or a named scene needs is collected, nor any copy that would leave fewer than two. | promises.md; protocol.md | Push while shared blobs are being collected; count the disks. | X15 | broken | kept | `saved_data_stays`, the rig. | `saved_data_stays`, `coordinator/refine-loses-its-shot`. |
| P55 | A push, removal, cancel, pause, priority and drain last once acknowledged, and a late request cannot undo a later one. | promises.md, What is saved; api.md | Each read shows the last acknowledged write, or a concurrent one. | X15 | broken | **broken** | [nobody-up-knows-of-a-change](bugs/nobody-up-knows-of-a-change.md) is open. It takes an etcd that has gone back in time, and no run showed it. Otherwise: `changes_last`, `drains_hold`, scripts. | `changes_last`, `drains_hold`, `coordinator/repeated-removal-undoes-push`, `client/retry-undoes-later-push`, `test_every_route.Repeats`, and the faults `lost-answers` and `late-requests`. |
| P56 | `--supersede` cancels the artist's previous try, and no other job, if and when the new one is accepted, even with a full queue. | promises.md; operations.md | The old job has ended wherever the new one is listed; a refused try cancels nothing. |  | broken | kept | `supersedes_are_whole`, scripts. | `supersedes_are_whole`, `promises/supersede-cancels-another-name`, `promises/supersede-refused-by-full-queue`, `client/supersede-cancels-other-shot`. |
| P57 | A worker that is called drained has nothing that two others lack; a drain ends, and lasts through restarts. | promises.md; operations.md; `drain --help` | When `drain` returns, destroy that disk and one other: every scene, image and shot is still there. | X16 | broken | kept | `drains_hold`, scripts. [drain-leaves-a-cancelled-tile](bugs/drain-leaves-a-cancelled-tile.md) is fixed, which is left to its test. | `drains_hold`, `promises/abandoned-push-blocks-drain`, `coordinator/drained-too-soon-after-restart`, `known/drained-too-soon`. [drained-worker-flips](bugs/drained-worker-flips.md) broke it at b9022938. By hand, a worker now stays drained beside 2,000 finished jobs. |
| P58 | A drain is refused if it would leave too few workers, domains or memory; `forget` needs a worker that is down, and deletes nothing. | operations.md; `forget --help` | Exit codes, and the disks afterwards. |  | kept in part | left to tests |  | `test_membership.Leaving`. By hand, a drain that would leave too little memory was refused. |
| P59 | A farm that has known two workers refuses new jobs and scenes until two can write; one that keeps one copy says so. | promises.md §1 | With one worker up, `submit` and `push` exit 75. | X4 | kept | kept | `saved_data_stays`, with `lone-worker`. | `saved_data_stays`, `test_farm_commands.Push`. |
| P60 | A bake on the farm goes on if a worker or the leader dies; if the client dies, running it again does what is left. | importing.md, On a farm; protocol.md, A bake | Kill, freeze or drain nodes, or kill the client, during `push` and `generate`; it ends with the right id. |  | broken | kept | `new_scenes_are_taken`, `saved_data_stays`. | `new_scenes_are_taken`, `promises/push-sticks-to-cut-gateway`, `client/busy-farm-starves-push`. [large-library-starves-heartbeats](bugs/large-library-starves-heartbeats.md) broke it at b9022938. By hand, pushes now fill the library. |
| P61 | Each of several readers returns once the scene is held; the others take over from one that is silent for 15 s, and one that died can be run again. | importing.md, Many readers; `push --help` | Kill, freeze and delay readers; all that live exit 0, with the one-machine id. |  | broken | kept | `readers_all_return`. | `client/readers-deadlock`, `client/readers-ignore-main-file`, `readers_all_return`, `test_readers`, `test_push_identity.Meetings`. |
| P62 | A worker may be added at any time, and takes its share; one that is sent SIGTERM hands over its work at once. | operations.md | Join and stop workers in mid-frame; the image is exact. |  | broken | kept | The rig. | `test_membership.Joining`, `promises/small-worker-passes-cap`, `limits/new-worker-fills-etcd`. |

## G. Commands tell the truth

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P63 | Every command exits 0 done, 1 failed, 2 bad usage or input, or 75 refused for now, with a reason; none crashes. A passing fault is 75, never 1 or 2. | `ferry --help`; api.md, Failures | The exit code of every call. |  | kept | kept | `commands_end_cleanly`, the rig, scripts. | `commands_end_cleanly`. |
| P64 | No command hangs: it exits 75 once the farm has not answered for `--patience`, and an answer takes half a minute at most. | every `--help`; api.md | No call outlasts its patience by more than 30 s, other than one that waits for a job that is making progress or is paused. |  | broken | kept | `patience_is_kept`, `commands_end_cleanly`, scripts. | `patience_is_kept`, also with `lost-answers`, `commands_end_cleanly`, `promises/push-sticks-to-cut-gateway`, `promises/many-verifies-collapse`, `known/slow-etcd-wait`, `client/bad-name-retried-for-ever`, `coordinator/leader-without-tokens`. |
| P65 | `status` and `scenes` are true: `held` means that every blob is synced and none is lost, and nothing is called lost that has a copy up. | openapi.json, SceneInfo, JobInfo; promises.md §4 | Compare listings with the disks and with the faults in force. |  | broken | kept | `losses_are_true`, the rig. | `losses_are_true`, `promises/dead-disk-counts-as-copy`, `promises/lost-after-restart`. |
| P66 | Every API request may be repeated, and the Python client does so through an election. | api.md; pipeline.md | Replay requests; run the client under faults. | X15 | kept | kept in part | A trial with `--clients python`. Repeats of every route are left to tests. | `test_pipeline.ClientUnderFaults`, `test_every_route.Repeats`, and every rule with `--clients python`. |
| P67 | A transient job is kept as safe as any other, and expires only when superseded or five minutes after its end. | api.md, Transient jobs | Fetch its pixels after faults. |  | kept in part | kept in part | `live_sessions_follow`. Expiry rests on the earlier run by hand. | `live_sessions_follow`. By hand, one gave its image 285 s after its end, with a worker and the leader killed, and expired at 301 s. |
| P68 | `doctor farm` exits 1 if something does not work or one more failure would stop it, and 0 on a healthy farm. | monitoring.md; `doctor --help` | Run it during and after faults. |  | broken | kept | Scripts. | `promises/dead-disk-counts-as-copy`, `operator/doctor-passes-dead-member`, `operator/last-resort-splits-etcd`. |
| P69 | A log that blocks never holds a node up. | monitoring.md, Logs | Hang the log's disk; the node still serves. |  | broken | kept | `coordinator/hung-log-stops-the-api`. | `coordinator/hung-log-stops-the-api`. |
| P70 | `farm down` stops every process of the farm, and keeps its data. | operations.md; `farm down --help` | No process is left; `farm up` has the scenes and jobs. |  | kept | kept in part | Scripts. The rest is left to tests. | `test_local_farm.UpAndDown`. |

## H. Security

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P71 | A node refuses any address but loopback without `--secrets`, and will not use a key that every user may read. | security.md | Start nodes so; they exit 2. |  | kept | left to tests |  | `test_security.Refusals`. |
| P72 | Someone on the network learns no scene, image or token, changes nothing, and cannot redirect a link; etcd serves only holders of `server.key`. | security.md | Capture, replay and alter packets; connect without keys. | X17 | broken | kept in part | `security/http-origin`. The rest is left to tests and the earlier attacks. | `test_security.OffLoopback`, `security/http-origin`. By hand, a capture had no name, shot or token, and three frames were exact though packets were altered. In a trial, 1,575 connections were replayed, and 297 packets into live ones, and every rule was kept. The same attack wrecked an open farm. |
| P73 | Every request needs a token, and roles hold: a viewer only looks, and an artist changes only their own jobs, names and images. | security.md, Who may do what | Try every route with every role; 401 and 403. | X17 | broken | kept in part | `security/others-scene`. Every route with every role is left to tests. | `test_security.Tokens`, `security/others-scene`, `test_every_route.Roles`. |
| P74 | A job's artist is its token's name, and request keys are each person's own. | security.md | Two tokens with one key get two jobs. |  | kept | left to tests |  | `test_security.Tokens`. |
| P75 | A revoked token is useless from the next request on. | security.md; `token revoke --help` | Revoke, then ask each coordinator. | X17 | broken | kept | `security/linked-tokens`, scripts. | `test_hardening.Revocations`, `security/linked-tokens`. |
| P76 | Another site's page cannot use the API, and a name cannot become markup in Ferry's page. | security.md; web.md, Safety | Foreign `Origin` and `Host` are refused; hostile names in a browser. |  | broken | kept in part | `security/http-origin`. The browser is left to tests. | `test_web_page.Farm`, `security/http-origin`. |
| P77 | `ferry live` serves only loopback and only with its secret; a change cannot name a file, and a copy is saved only as a new `.json` in the shot's folder. | live.md, Safety | Requests without the secret, and hostile changes and names. |  | not judged | left to tests |  | `test_live.Files`. |
| P78 | No server opens a path that a client names, and a token is never a node's key. | security.md | Hostile names and ids, under strace. |  | not judged | left to tests |  | `test_security.Paths`. |
| P79 | Garbage, oversized and slow connections are closed and do not disturb a frame; a full port does not turn newcomers away. | security.md | Flood ports in mid-frame. | X17 | not judged | left to tests |  | `test_farm_hostile`. On an open farm, where any local user is a peer, garbage makes every attempt suspect, so a stall of a second has paths traced again. `OpenFarmUnderSiege` failed for that in one run of five. With secrets no path was traced again, even after such a stall. |
| P80 | No bytes from outside cause a crash, a hang or unbounded memory; a node with the key cannot stop another. | fuzzing.md | Hostile files, blobs, requests and messages. |  | broken | kept in part | `security/viewer-swells-leader`, and nothing else. | `security/repeated-companions`, `security/viewer-swells-leader`, `security/wrong-size`. In a trial, three artists made 5,154 requests that were drawn from the schemas of the API and of shots, with extreme values, and every rule was kept. Not judged: new hostile files, and messages between nodes, which are left to [the fuzzers](../docs/fuzzing.md). |

## I. Found missing from the list by the reviews of the code

| | Promise | Source | How a client-side record judges it | Exception | At 50a9a74 | At 4d8e73bb | Evidence at 4d8e73bb | Earlier evidence, and tests |
|---|---|---|---|---|---|---|---|---|
| P81 | A picture is that of the source, options and frame that were asked for; whatever an importer approximates gets a warning. | importing.md; usd.md; shots.md | Compare with Pixar's library, a flattened copy, or `--time`. |  | broken | **broken** | [bounce-steps-through-sharp-fold](bugs/bounce-steps-through-sharp-fold.md) was open. Otherwise: scripts. | 24 reproductions. |
| P82 | Lights, materials and a shot's controls do what their guides say, and no surface gives out more light than came in. | shots.md; material.md | Closed forms and furnaces. |  | broken | **broken** | [fog-top-follows-boxes](bugs/fog-top-follows-boxes.md) was open. Otherwise: scripts. | 18 reproductions, `test_light_limits`, `test_lighting_controls.Fireflies`. |
| P83 | A command replaces only what it says that it replaces. | `bake --help`; `farm up --help`; pictures.md | Put a user's files where it writes. |  | broken | kept | `client/bake-deletes-folder`, `client/farm-up-cuts-user-logs`, `client/stats-replaces-special-file`, scripts. | `client/bake-deletes-folder`, `client/farm-up-cuts-user-logs`, `client/stats-replaces-special-file`. |
| P84 | Scenes and finished images stay through an upgrade and through going back, and each recipe for recovery works as written. | operations.md | Follow the recipes with two real builds. |  | broken | kept in part | Scripts, on an upgrade and on going back. No trial had the `upgrade` fault, and the other recipes are left to tests. | `operator/old-job-kills-every-leader`, `operator/old-cryptomatte-cannot-be-fetched`, `operator/old-scene-blocks-its-rebake`, `operator/last-resort-splits-etcd`, `coordinator/old-scene-blocks-pushes`, `operator/lost-old-image-waited-for-ever`, `upgrades_keep_jobs` from b4660598 and back, `test_upgrade`. |
| P85 | A coordinator and an etcd member each need no more than 1 GB, and the records stay within etcd's quota. | operations.md, Sizing | Peak memory and etcd's size, with every limit reached. |  | broken | not judged | Nothing. It was kept in part earlier. | [large-frames-outgrow-the-leader](bugs/large-frames-outgrow-the-leader.md) broke it at b9022938, and at fb68cdab the leader still took 1,014 MB. At 642e01e7, an independent run with 1,002 scenes that filled the library, 3,830 finished jobs and a full queue of 4K frames, on eight workers, took the leader to 887 MB. No etcd member passed 250 MB, and its store had 32 MB. Not judged: the same with hundreds of workers. |
| P86 | A scene or shot that someone else made never has a client read or send its user's files. | security.md; scene/scene_index.h | Submit a scene whose shot names a path. |  | broken | not judged | Nothing. It was kept earlier, but its reproduction no longer sets up. | `security/scene-names-a-path`. |
| P87 | A job that gets nowhere says why. | operations.md, When a job gets nowhere | No job is `running` for a minute with no progress and no reason. |  | broken | kept in part | `stalls_are_explained`, but no job got nowhere. | `stalls_are_explained`. In one trial a job got nowhere, and had its reason. |
| P88 | A file from the farm has the attributes of the one that `ferry render` writes. | shots.md; `submit --help` | Compare the headers, also after the scene is removed. |  | broken | kept | `attributes_are_exact`. | `attributes_are_exact`, `client/removal-drops-matte-names`, `promises/manifest-lost-after-removal`. |

## J. Relights, long paths, and workers that come and go

These were drawn from the documents alone. [The journal](history-checker.md#relights-long-paths-and-departures) has the commit and the trials of their verdicts.

| | Promise | Source | How a client-side record judges it | Exception | Verdict | Evidence | Tests |
|---|---|---|---|---|---|---|---|
| P89 | A relit frame has the bits of `ferry render`, whatever hits the farm has kept or lost. | shots.md, Relighting; protocol.md, Kept hits | One artist changes only the lights, also in mid-frame, and the jobs report `reused_rays`. |  | kept | `images_are_exact`, with `--clients relights menagerie`. | `test_relighting`, for the keys that start afresh. |
| P90 | Kept hits and denoisers stay within a worker's cap. | protocol.md, Kept hits; `worker --help` | The kernel enforces the caps while artists relight and denoise. |  | kept | `workers_stay_under_caps`. |  |
| P91 | P13 and P23 hold for hair, subsurface, volumes and motion, wherever the regions are cut, and such frames complete on the smallest workers. | protocol.md; curves.md; volumes.md | Previews and images of such scenes in regions of 64 KB, on workers of 48 MB. |  | kept in part | `images_are_exact`, `jobs_complete`. Meshes that deform and OpenVDB files are left to tests. | `test_random_scenes`. |
| P92 | With `--denoise` every other channel stays exact. The blocks of a worker that fails go to others, or the client denoises. | pictures.md; protocol.md, Denoising | `wait --denoise` among faults gives a whole layer that is like one machine's. | X8 | kept | `denoised_layers_are_whole`, `images_are_exact`, `commands_end_cleanly`. | `test_farm_denoise`, for seams. |
| P93 | Any number of workers may be sent SIGTERM together. Each ends within its notice, and takes nothing that no other has. | promises.md; operations.md, Rented machines | Empty their disks once they have ended, also during an election. No region or tile is lost. | X18 | kept | `departures_lose_nothing`, `finished_work_is_repaired`. | `test_copies.Reclaims`. |
| P94 | With `--copies 3`, any two workers may be lost together. The number can be changed on a farm that has data. | operations.md, Rented machines | Destroy two disks at once. Every scene is whole, and has three copies again in the end. | X19 | kept in part | `departures_lose_nothing`, `saved_data_stays`. By hand at 5cab04da, a finished image outlasted two disks after a change from 2 to 3. Not judged: unfinished jobs' tiles. | `test_copies.Reclaims`. |
| P95 | A worker that has been down for ten minutes is forgotten, unless it may have something that the farm lacks. Three always stay known. | operations.md; protocol.md, Joining and leaving | Listings after that time, with and without last copies on it. |  | left to tests | By hand at 5cab04da, one was forgotten after 604 s, and could join again. | The simulator's `Departures`. |
| P96 | Work follows measured speed, and a straggler is relieved. Fewer threads or costlier rays make no worker slow. | protocol.md, Stragglers | Throttle a worker, and compare listings and times. | X12 | left to tests | Under the `slow` fault, the other rows are kept. | `SpeedsTest`. |
| P97 | Two workers that are lost together share nothing, unless they are or were neighbours on the ring. | protocol.md, Copies | A census of a farm with many more workers than partners. |  | left to tests |  | `wanted_holders_test`. |
| P98 | The released farm's scenes and images outlast an upgrade, even one that is interrupted. Each unfinished job starts again once, and its old number leads to the new job. | operations.md, Upgrades | Start the farm of `tests/released` with the new build, among kills and under load. |  | kept | A trial on that farm, beside a script that fetched its images and rendered its scenes. | `test_released_farm`. |

## K. A store, backups, and the production

These too were drawn from the documents alone. [The journal](history-checker.md#a-store-and-backups) has the commit and the trials of their verdicts.

| | Promise | Source | How a client-side record judges it | Exception | Verdict | Evidence | Tests |
|---|---|---|---|---|---|---|---|
| P99 | A push succeeds, a job is acknowledged, and a job is `done`, only once the store has the scene, the shot's images and the finished image. | promises.md, With a store | Take the store away among pushes and frames. Destroy every worker, and list the store. | X20 | kept | `acknowledged_is_stored`, `saved_data_stays`, once [an unmounted folder](bugs/bare-mount-point-takes-objects.md) was mended. Not judged: a folder that goes and returns within one call. | `test_store`. |
| P100 | With a store, any number of workers may be destroyed, together or in turn. Every acknowledged job completes with no operator and the same bits, and no count falls. | promises.md; store.md | Destroy half, all, or one every 3 s, also with an election or a failing store. No scene is pushed again. | X20, X21 | kept | `jobs_complete`, `images_are_exact`, `counts_never_fall`, `saved_data_stays`. Under churn, though, `generate` [starved on small workers](history-checker.md#a-store-and-backups), which broke `commands_end_cleanly` and is open. | `test_store.OnS3`. |
| P101 | With no worker, every finished image can be fetched, and a submit that brings no new image is taken. One worker is enough for a push. | store.md, What changes | Ask for each while there is none. | X20 | kept in part | `no_worker_is_needed`. Not judged: a push to one worker. | `test_store.OnS3`. |
| P102 | A store that is slow, down or full, or returns wrong bytes, costs only time. It changes no pixel, and stops no frame whose regions, texture pages and images the workers have. | promises.md; store.md, When it fails | Render during each fault. The image comes, with a note while the job is not `done`. | X21 | kept | `frames_pass_a_failing_store`, `images_are_exact`, `states_are_true`. Only a folder was filled or garbled. | `test_store.InAFolder`. |
| P103 | `status` says that the store is failing, and names the worker if only some cannot reach it. | promises.md; store.md, When it fails | Listings during and after each fault. |  | kept in part | `store_trouble_is_told`. Not judged: slowness, wrong bytes, and one worker's trouble. | The simulator's `Store`. |
| P104 | Nothing is deleted from the store that a job, a named scene, a backup or another farm needs. | promises.md | Remove and push scenes that share blobs, among elections. Then destroy every worker, or restore an early backup. |  | kept in part | `saved_data_stays`, `backups_restore`. Another farm is left to tests. | The simulator's `Store`, `test_backup`. |
| P105 | The store's keys reach no log, record or artist. | promises.md; store.md | Search all that clients were told, and the farm's folder. |  | kept | `keys_stay_secret`. | `test_store.OnS3`. |
| P106 | A new farm that restores a backup has its scenes and images, and traces its unfinished jobs. | store.md, Backup and restore | Back up under load. End the farm, restore, and ask for every job of that time. | X22 | kept | `backups_restore`, `images_are_exact`. | `test_backup`. |
| P107 | A restore exits 75 while the old farm runs, and an old farm that is started again deletes nothing. | store.md, Backup and restore | Run both farms. |  | left to tests |  | `test_backup`. |
| P108 | A running farm can be given a store, or have it moved, and copies there what it has. | store.md | Restart the coordinators with `--store`, and wait for `stored`. |  | left to tests | Not judged: a move. | `test_store.InAFolder`. |
| P109 | The library may be far larger than the workers' disks. A push sends nothing that the store has, and new workers read only the texture pages that are asked for. | store.md | Small disks, many scenes, and the store's traffic. |  | left to tests |  | The simulator's `Store`. |
| P110 | An object that the store has lost or damaged is stored again from a worker. If none has it, tiles are traced again, and a scene's jobs pause until a push. | store.md, When it fails | Damage objects for good. |  | left to tests | The trials' damage ends by itself. | The simulator's `Store`. |
| P111 | P89 holds with trails and kept shadows, and P91 for a `--production` harbor, with its nested instances, deforming fur and volumes. | protocol.md, Kept hits; harbor.md | Relight its five shots among faults. |  | kept | `images_are_exact`, with `--clients relights production`. | `test_relighting`. |
| P112 | P13 holds for MaterialX networks, and for pages that come through proxies. | networks.md; protocol.md | Such scenes among faults, on a farm large enough for a server to decline. |  | left to tests |  | `test_networks_under_faults`, `PageProxies`. |

## Where the documents promised less

X1 to X17 are as of 50a9a74.

| | The exception, and what counts |
|---|---|
| X1 | The brief says any single crash. promises.md adds that a hung disk is left out "unless most disks are slow", and operations.md that a farm of two is not held to the memory rule for one loss, and that a two-worker farm refuses work after one crash. The brief counts for accepted jobs. |
| X2 | promises.md does not promise "anything after two disks are lost together, except that jobs pause": a scene needs a push and a shot must be submitted again. The brief's "accepted jobs are never dropped" and "pauses and reports it" have no such limit, so the job must stay, say what it lacks, and complete once that is supplied. |
| X3 | protocol.md lets a job fail if one piece meets an impossible ray ten times, and operations.md tells the operator to cancel jobs for an upgrade. The brief has no failed jobs. |
| X4 | A farm that is down to one worker goes on with one copy (at once on a farm of two, else after 30 s), and a repeated push or submit then succeeds with a warning. Added after the `lone-worker` fault failed (0f354d6, 6e1ef7b, 5d6ccd5). Counts must still never fall. |
| X5 | A key does not outlast its job (7bd0a47). The brief is silent on keys. |
| X6 | If one etcd member is gone and a second is rebooted, the farm waits for an operator; a wrong `--vouch`, one unfit with one old disk, or a rollback that the seal misses can lose acknowledged writes (03c2d57, after `etcd-amnesia-on-old-disk` failed). These are two faults, so they are beyond the brief's single crash. |
| X7 | With most disks slow, the 8 s stretch to a minute (56c6ea1). |
| X8 | Denoised layers and OpenColorIO conversions are outside the promise, a USD bake may differ in a last bit between kinds of machine, and Intel processors are untried. The brief's promise counts for every channel that the farm makes. |
| X9 | With `--copies`, an edit that keeps path, size and modification time is missed; the source must not change during a push. |
| X10 | usd.md leaves out volumes, NURBS, Hermite curves, tetrahedra and procedurals with a warning, although importing.md says "It is never left out" and the brief says "never returns an image with missing geometry". The stronger one counts. |
| X11 | Transient jobs expire when superseded; `remove --images` takes images at once; and operations.md lets old images go when something else fills the disks, though only after their time. |
| X12 | promises.md: "Times. Estimates and fair shares are aims." The brief's "eventually completes" and ten minutes count; a stall of a timeout's length with no fault is reported, and a merely slow job is not. |
| X13 | USD exceeds a `--memory` under 256 MB, glTF's JSON is held whole, and denoising is not counted. |
| X14 | README.md: the studio's size was run once, on an earlier version, with images that were not checked. |
| X15 | `remove --unused` and API requests without a version carry no order (7bd0a47, narrowed in 3f831da); a late duplicate may delete an older version of a scene. |
| X16 | "except for parts of an unfinished bake" was added in 689c1c8, after a drain hung on an interrupted bake; an abandoned push still holds a drain up until it is finished or removed. |
| X17 | security.md: nodes are trusted, artists see and can forge each other's blobs, a coordinator with an old or hung `tokens` file takes a revoked token, etcd's ports can be exhausted, and an open farm trusts every local user. |
| X18 | One worker must stay, and the time and its disk must suffice. So must the time for which it is in touch with a leader and its peers. |
| X19 | Three workers must have been able to write when the scene, the job or the count was acknowledged. |
| X20 | The images of cancelled and transient jobs are not stored, and a transient job's shot is lost with its workers if it is over 64 KB and the store was in trouble. |
| X21 | What the store itself loses for good may be on no worker, and then needs a push. |
| X22 | What was pushed or submitted after the backup is gone, and secrets and tokens are not in it. |
