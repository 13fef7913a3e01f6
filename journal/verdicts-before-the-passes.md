# A verdict for each promise, at bdf2524a

**Topic:** Measurements. **Question:** Which of the first 167 promises held at bdf2524a? **Answer:** Each has a verdict, or "not judged". **Key number:** -

154 held, 0 broken, 8 known, 5 not judged. *Held* means that the checks named passed, and most cover only a part of their promise: one about pictures may rest on a single closed form. *Known* means that a bug is open.
An independent tester of the core judged [the promises](../tools/history/promises.md), with scripts that are not in this repository. Every verdict is from this commit. Small changes to the vote on the time, drains and backups came after it. [The earlier verdicts](earlier-verdicts.md) are of builds up to d44ac740.

| Record | Farm | Faults | Commands | Jobs |
|-|-|-|-|-|
| T1 | tools/history, seed 9201: 3 domains, volumes, clocks, `live`, Python and sequences; power losses, late requests, a corrupt disk and etcd's amnesia | 10 | 2,161 | 249 |
| T2 | seed 9202: a folder store with each of its faults, secrets, small limits, drains, a move and a restore | 10 | 2,779 | 226 |
| T3 | seed 9203: 3 copies, gateways and readers; lost, hung and full disks, notices and a split | 10 | 6,921 | 535 |
| R | Another load and checker, seed 9205: S3, secrets and a restore | | | |

The other evidence is a directed probe, or by its name an earlier bug's script. R's checker now lets a superseded try stay `running` if it has all its samples and waits for the store, as the manual says.

Three probes failed at first on this commit, under a load of about 130, and passed unchanged when they were repeated. The table has the repeats.

| Probe | What failed | The likely reason, which is not proved |
|-|-|-|
| P48, with a store | The disks fell to 23 MB, and not to within 6 of the 15 that they began with | Those 15 were measured before the scene of 10 MB had its second copy |
| P102, frozen workers in an outage | Five frames had not ended after 250 s. The repeat took 31 s | The load. No job rested for the store, but two made way for others for 9 s |
| P104 and P108, a half-done move | Some objects that had been cut short were deleted. Four repeats deleted none | The five that were logged were of a push that had been refused, which nothing needs |

The same tester's first pass, on 02117e51, found three bugs that have been fixed: [tiles before regions in a handover](bugs/tiles-take-the-room-of-regions.md), [a needless rest](bugs/rest-outlasts-the-pages-return.md) and
[counts past the order](bugs/damaged-counts-pass-the-order.md). Twenty random runs on cramped farms, before this commit, lost nothing. In one a disk of 60 MB came to be `cannot_write`, which is against P46 and was not traced.
In a run on eca2c5e5, T2 and three probes failed together. The etcd members of T2's new farm all ended in one instant with nothing in their logs, and the probes lost their farms at about that time, as if etcd had been killed from outside. All four then passed.

| Promise | Verdict | Evidence |
|-|-|-|
| P1 | held | T1, T2, T3, R |
| P2 | known | [An open bug](bugs/stops-outrun-long-paths.md). These held: T1, T2, T3, R |
| P3 | held | T1, T2, T3 |
| P4 | held | T1, T2, T3, R |
| P5 | held | T1, R |
| P6 | held | T1 |
| P7 | held | T1, T2, T3, R |
| P8 | held | R; an answer within 6 s of the leader's death |
| P9 | held | T1, T2, T3 |
| P10 | held | T3; an old and an empty member wait for the third |
| P11 | held | T1 |
| P12 | held | T1, T2, T3, R |
| P13 | held | T1, T2, T3, R |
| P14 | held | T1, T2, T3, R |
| P15 | held | T1, T2, T3, R; 24 frames on small disks, fetched and refined while they are evicted |
| P16 | held | T1, T2, T3, R; edits that keep a file's size and time are seen |
| P17 | held | R; other threads and memory; one compiler |
| P18 | held | T1 |
| P19 | held | an old worker stays out, and an old image is not refined |
| P20 | held | T1; frames equal `--time`, though the shot is edited; sharing was not measured |
| P21 | held | passes and groups add up; overscan |
| P22 | held | T3, R |
| P23 | held | T1, T2, T3, R |
| P24 | held | T1, T2, T3, R |
| P25 | held | T1 |
| P26 | held | T1, T2, T3, R |
| P27 | held | their tiles are traced again |
| P28 | held | T1, T2, T3, R; damaged counts that pass the order are not shown |
| P29 | held | T1, T2, T3, R |
| P30 | held | a paused job's `bands`; no browser |
| P31 | held | T1 |
| P32 | held | T1 |
| P33 | held | T3 |
| P34 | held | T1, T2, T3, R |
| P35 | held | T3; a full queue of two scenes lets them be made again |
| P36 | held | cut or missing PLY and glTF data, with `--allow all` |
| P37 | held | T1, T2, T3, R; a job that fits no worker stops no other, and ends on larger ones |
| P38 | held | T1, T2, T3; 24 frames on small disks, fetched and refined while they are evicted; a full farm with one small disk never exits 2; `refine_is_refused_for_its_own_draft`; `cancelled_tries_shut_a_farm_with_a_store` |
| P39 | held | R; one artist's races, refinements and tries leave room for another, though a refinement takes one artist to 96%, as operations.md allows |
| P40 | held | T1, T2, T3, R |
| P41 | known | [An open bug](bugs/resting-job-loses-its-share.md). These held: T1, T2, T3; `frames_without_pages_hold_the_farm` |
| P42 | held | 40 tiny frames |
| P43 | held | R; relights in cgroups of 64 MB; no denoiser |
| P44 | not judged |  |
| P45 | held | a job that fits no worker stops no other, and ends on larger ones |
| P46 | held | T3; a worker with a disk of 30 MB joins; `small_disk_makes_a_full_farm_exit_2` |
| P47 | held | `render` of 100 MB in 64 MB |
| P48 | held | a removed scene and its images leave the disks; `cancelled_tries_shut_a_farm_with_a_store`; see the repeats above |
| P49 | known | [An open bug](bugs/busy-disks-repeat-work.md). Not tried here |
| P50 | held | T1, T2, T3 |
| P51 | held | T1, T2, T3, R; an heir with room for the scene, and not for all the images |
| P52 | known | [An open bug](bugs/churn-outruns-repairs.md). These held: T2, T3, R; repairs go on beside a frame that makes do with one copy |
| P53 | held | T1, T2, T3, R; two names for one scene |
| P54 | held | T1, T2, T3; the other scene stays |
| P55 | known | [An open bug](bugs/nobody-up-knows-of-a-change.md). These held: T1, T2, T3, R |
| P56 | held | T1, T2, T3, R |
| P57 | held | T2, T3, R |
| P58 | held | T2, T3 |
| P59 | held | one worker of one, and of three |
| P60 | held | T1 |
| P61 | held | T3 |
| P62 | held | T3; `joining_worker_spreads_copies` |
| P63 | held | T1, T2, T3, R; a full farm with one small disk never exits 2; 200 files with changed bytes; `small_disk_makes_a_full_farm_exit_2` |
| P64 | held | T1, T2, T3, R; a farm's scene out of reach |
| P65 | held | T1, T2, R |
| P66 | held | T1 |
| P67 | held | it outlasts a disk and a leader, and expires when superseded |
| P68 | held | R; during and after a fault |
| P69 | held | a worker's log is a full pipe |
| P70 | held | none is left |
| P71 | held | no secrets, and a key that all may read |
| P72 | held | a capture has no name, id or token; the API and etcd serve nobody without a key |
| P73 | held | R; the API and etcd serve nobody without a key |
| P74 | held | R |
| P75 | held | R |
| P76 | held | another `Origin` or `Host` |
| P77 | held | no secret, other sites, and bad names for a copy |
| P78 | held | paths as names and ids; a shot that names a server's file |
| P79 | held | 3,000 silent or garbled connections beside a frame |
| P80 | held | 200 files with changed bytes; 3,000 silent or garbled connections beside a frame; six kinds of damaged counts stop no coordinator |
| P81 | held | four kinds are refused by `bake` and `render`; a payload, variants, a purpose and visibility; a nest against its flat copy |
| P82 | held | a diffuse wall under a white sky; a point light; four furnaces |
| P83 | held | `farm up` in a folder with a user's file; `bake` and `generate` into folders with a user's file |
| P84 | held | a finished image outlasts the upgrade; and going back |
| P85 | held | R |
| P86 | held | a farm's scene has no client open its sky's path |
| P87 | held | a job whose sky is gone says so |
| P88 | held | T1, T2, T3, R |
| P89 | held | T2, R; relights in cgroups of 64 MB; no denoiser |
| P90 | held | relights in cgroups of 64 MB; no denoiser |
| P91 | held | R; the production's five shots, relit, with 64 KB regions |
| P92 | held | a worker is killed as the denoising begins |
| P93 | held | T2, T3; an heir with room for the scene, and not for all the images; SIGTERM just after a start; the only heir is full for a while; `notice_beside_a_full_disk` |
| P94 | held | T3 |
| P95 | not judged |  |
| P96 | held | a worker at a twentieth of its speed is relieved, and no other |
| P97 | held | `joining_worker_spreads_copies` |
| P98 | held | from d44ac740, with every node killed just after; a finished image outlasts the upgrade |
| P99 | held | T2, R |
| P100 | held | T2, R |
| P101 | held | T2; a running farm is given a store |
| P102 | held | T2, R; workers freeze during an outage of the store; frames go on once a worker has their pages, with the store still down; `frames_without_pages_hold_the_farm`; see the repeats above |
| P103 | held | T2 |
| P104 | held | T2, R; a move whose copy is half done for 40 s; see the repeats above |
| P105 | held | R |
| P106 | held | T2, R |
| P107 | held | `full_store_lets_restore_replace_a_live_farm` |
| P108 | held | T2; a running farm is given a store; a move whose copy is half done for 40 s; see the repeats above |
| P109 | held | 24 frames on small disks, fetched and refined while they are evicted |
| P110 | held | T2; 24 frames on small disks, fetched and refined while they are evicted |
| P111 | held | R; the production's five shots, relit, with 64 KB regions |
| P112 | held | a network with an image and a noise, on four workers; no proxies |
| P113 | held | T1, T2, T3, R |
| P114 | held | every disk is emptied, and the scene pushed again |
| P115 | known | [An open bug](bugs/nobody-up-knows-of-a-change.md). These held: T1 |
| P116 | held | T1, T2, T3, R |
| P117 | held | a frozen worker is soon down; last copies are rescued from a worker that its peers cannot reach |
| P118 | held | a crop |
| P119 | held | layers add up with a clamp, and leave the beauty |
| P120 | held | another folder, order and `--allow` |
| P121 | held | a second push reads nothing; edits that keep a file's size and time are seen |
| P122 | held | frames equal `--time`, though the shot is edited; sharing was not measured |
| P123 | held | a job whose sky is gone says so |
| P124 | held | five limits, at each and one past |
| P125 | held | too much light, here and on a farm; not glass |
| P126 | held | `--memory 4GB` in a cgroup v1 of 64 MB; no CPU limit |
| P127 | not judged |  |
| P128 | held | one artist fills her share of the disks, and another pushes |
| P129 | not judged |  |
| P130 | held | `submit FILE` beside a pushed name; a folder with another scene's name |
| P131 | held | two names for one scene |
| P132 | held | 70 s on an empty etcd |
| P133 | held | an empty mount point counts as down; a damaged pin stops all collection |
| P134 | held | `restore` needs an empty farm; `backup` of a store that lacks part of a scene |
| P135 | held | removed scenes, images and a backup leave the store |
| P136 | held | a harbor and a shot from each released program |
| P137 | held | another version of the API; an old worker stays out, and an old image is not refined |
| P138 | held | a job has the kinds, and a later push checks again; four kinds are refused by `bake` and `render`; what is hidden is no error |
| P139 | held | a job has the kinds, and a later push checks again; four kinds stay in `info` and the EXR |
| P140 | held | four kinds of bad shot |
| P141 | known | [An open bug](bugs/stretched-spot-changes-its-type.md). These held: a printed shot changes no bit |
| P142 | held | hiding equals deleting; a holdout |
| P143 | held | the layer `direct`, and a clamp that is never reached |
| P144 | known | [An open bug](bugs/rolling-curve-has-no-vectors.md). These held: an edge's blur, and half the shutter; vectors |
| P145 | held | a payload, variants, a purpose and visibility |
| P146 | held | a nest against its flat copy |
| P147 | held | three nodes' values |
| P148 | held | a tube's width and depth; Beer's law |
| P149 | held | a cube's limit point, and no light inside it; no displacement |
| P150 | held | 7 mm at 4,000 km |
| P151 | held | an sRGB patch; UDIM tiles; ACEScg |
| P152 | held | overscan; a crop; Cryptomatte's shares, read by OpenImageIO |
| P153 | held | every option of `--help` is in the reference |
| P154 | not judged |  |
| P155 | held | an unknown key |
| P156 | held | bad names, and a black picture |
| P157 | held | a farm's scene out of reach; a flipped bit in each blob |
| P158 | held | five answers fit openapi.json, and four failures have their codes |
| P159 | held | four metrics against `status` |
| P160 | held | a save keeps comments and layout |
| P161 | held | a viewer that never reads |
| P162 | held | R; one artist fills her share of the disks, and another pushes |
| P163 | held | `restore_revives_revoked_token` |
| P164 | held | an old and an empty member wait for the third |
| P165 | held | every disk is emptied, and the scene pushed again |
| P166 | held | a diffuse wall under a white sky; a point light; a glTF emitter |
| P167 | held | a sequence that is refused at its third frame; a bake says that its disk is full, though with exit 1 and not 2 |

## Where the manual disagreed with itself

These were settled by the weaker wording, and were then read again for a small change that would keep the stronger.

| The stronger promise | Now |
|---|---|
| Exit 75 comes at `--patience` | [Kept for questions](bugs/patience-takes-28-s-more.md). A change is still heard out |
| `--memory` is never passed | [Kept by `render`](bugs/lights-and-denoiser-pass-memory.md). USD's own library still needs 256 MB, and to refuse less would stop bakes that work |
| Going back takes the same steps as an upgrade | [It fails no job](bugs/going-back-fails-a-job-with-new-keys.md) |
| A job is never dropped | Not kept for a frame past a limit on light or glass, which has no right image to give |
| A warning leaves the picture as asked | Not kept for pbrt's integrators and filters. A refusal would stop ordinary files, and to render them as asked is new work |
| A bake does not depend on the machine | Not kept for the last bits that USD's own library computes |
| Samples are on two disks | Not kept on a farm that is down to one worker, which could otherwise finish nothing |
| A transient job is kept like any other | Not kept by a store, which would have to take a frame for every movement of a slider |
| A revoked token is useless at the next request | Kept at a coordinator whose file has the change. The others would have to ask etcd for every request |
