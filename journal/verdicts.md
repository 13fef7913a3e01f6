# A verdict for each promise, at 43927790

**Topic:** Measurements. **Question:** Which promises held when they were last checked? **Answer:** No recorded run found Ferry at fault, and most promises rest on tests alone. The broken one is a figure of speed that the manual no longer states. **Key number:** 94 held, 113 have only tests, 5 known, 1 broken

A tester who wrote none of Ferry's code recorded clients with [the history checker](../tools/history/README.md), and judged [the promises](../tools/history/promises.md).
[The verdicts before these](verdicts-before-the-passes.md) are of bdf2524a, and [the earliest](earlier-verdicts.md) of builds up to d44ac740.

## The runs

All ran on one machine of 32 cores, at a load of 40 to 100, so none timed anything. No seed was run twice.

| Build | Seed | Load and faults | Faults | Commands | Jobs | Images | Deep images | Broken |
|-|-|-|-|-|-|-|-|-|
| 43927790 | 12001 | Secrets, volumes, clocks, drains, gateways, readers, Python and `live`; a blackout, cuts, bad disks, etcd's amnesia and an outage | 13 | 4,589 | 321 | 1,863 | 0 | nothing |
| 43927790 | 12002 | A folder store, `comps` and `outputs`; the store down and lying, outputs away, all workers lost twice, and a restore | 13 | 3,466 | 256 | 1,069 | 158 | nothing |
| 43927790 | 12003 | No store, the last check's load | 8 | 2,071 | 191 | 806 | 48 | nothing |
| 43927790 | 12004 | S3, the last check's load | 8 | 2,375 | 203 | 730 | 85 | nothing |
| 43927790 | 12005 | A load like that of seed 11007, with `comps`; a blackout, notices, lost answers and etcd's amnesia | 8 | 2,510 | 217 | 809 | 63 | Three rules, by the checker's mistake |
| 43927790 | 12006 | Caps of 512 MB, `comps`, `outputs`, denoising, stages and the menagerie; kills, rotting disks and restarts of all | 15 | 3,025 | 330 | 927 | 144 | nothing |
| 43927790 | 12007 | No store, the last check's load | 9 | 2,408 | 193 | 912 | 69 | nothing |
| 43927790 | 12008 | S3, the last check's load | 8 | 3,164 | 218 | 955 | 131 | nothing |
| 43927790 | 12009 | Three copies, `comps` and the production; a hung disk, a drain, two lost disks and an election | 4 | 2,357 | 223 | 748 | 142 | nothing |
| c65d4a47 | 12011 | No store, the last check's load | 10 | 2,983 | 256 | 1,133 | 86 | nothing |
| c65d4a47 | 12012 | S3, the last check's load | 10 | 3,453 | 213 | 1,183 | 134 | nothing |
| 841e6c71 | 12013 | No store, the last check's load | 9 | 3,259 | 270 | 1,305 | 77 | nothing |
| 841e6c71 | 12014 | S3, the last check's load | 9 | 3,074 | 215 | 998 | 132 | nothing |

841e6c71 is the last commit that changes the product. The runs of 43927790 had 54 written sequences, whose deep files were read and judged 328 times. The last check is these two trials side by side, with new seeds, and takes four and a half minutes:

    python3 tools/history/trial.py --ferry build/ferry --out plain --seed 12007 --seconds 120 --artists 2 \
        --secure --volumes --domains 3 --names --gateways --clients comps outputs caches readers python live \
        --faults kill,pause,empty-disk,old-disk,corrupt-disk,cut-off,one-way,power-loss,blackout,etcd-empty-disk,reclaim,outage-until-return
    python3 tools/history/trial.py --ferry build/ferry --out stored --seed 12008 --seconds 120 --artists 2 \
        --store s3 --workers 4 --clients comps outputs relights \
        --faults kill,pause,cut-off,empty-disk,reclaim,lose-all,lose-all-and-leader,store-down,store-slow,backup

Seed 12004 happened to write no deep file, so from seed 12007 on the first sequence of each folder is deep.

### The checker's mistake in seed 12005

The checker reported that a job had expired 0.2 s after its submit, which broke `jobs_survive`, `jobs_complete` and `commands_end_cleanly`. But that submit was a repeat.
The first one, 29 s earlier, had waited for its image, and so had named the job only in a note. The leader's log has the job done 0.8 s after that, and the farm kept images for 20 s.
The checker now dates a job from the first submit that named that very job. The same record was judged again, and keeps every rule.

### Slow pushes

[Seed 11007](testing-passes-files-and-hosts.md) once had a push of over 150 s. None took that long here, but three came near enough to be read.

| Seed | Command | Time | Where the time went |
|-|-|-|-|
| 12005 | `generate` | 141 s, then exit 75 | It spanned seven faults, and etcd was away for its last 30 s. Between the faults it said again and again that a worker's frames left no room for a task of 48 MB |
| 12003 | A reader's push | 86 s | 15 s until a silent reader's files were taken over, and 64 s for the second copy. A blackout took 31 s of those, and the rest was not traced |
| 12001 | A reader's push | 79 s | 17 s without etcd, 15 s for a silent reader, and 23 s for the second copy, mostly while two of five workers were down |

Bake tasks wait for memory behind frames on the trials' workers of 128 MB, and a command's patience starts again whenever it makes progress. On workers of 512 MB, in seed 12006, the slowest of 71 pushes and bakes took 17 s among 15 faults.
In seed 11007 the farm was baking too, so that is its likely cause. It is not proved, because that record is gone.

## The manual

The rewritten promises.md, security.md, store.md, operations.md, sequences.md and the changelog's upgrade steps were read beside their text at 0452dc73. These had been dropped or narrowed, and are back:

| Page | What was restored |
|-|-|
| promises.md | A job that lacks its sky resumes as one that lacks a region does. Only a large shot ever gives up its room in etcd |
| security.md | Other users cannot change a secure node's files either. An artist removes no name but their own, and an operator's token shortens none |
| store.md | Which coordinator can move a store back |
| sequences.md | A written file has the attributes of `ferry render`, besides its pixels |
| operations.md | Images expire when any limit is half full, and not only the disks. Also the enforced cap, an etcd member's pid, logging in again, and three bounds on memory and history |
| The changelog | What going back from 0.2.0 and from d44ac740 keeps, that data opens as it is in 0.2.0, and two smaller notes |

## Probes of eight promises

No run or test covered these eight. Another tester who wrote none of Ferry's code probed six on local farms of c65d4a47, at a load of about 60, with scripts that are not in this repository. The other two need real machines, and were judged from earlier measurements.

| Promise | What was done | What happened |
|-|-|-|
| P42 | 300 frames of 32 x 18 x 1 were submitted in turn to four idle workers | The median took 0.10 s and the slowest 0.36 s. Every tenth was compared with `ferry render`, and was exact |
| P85 | Two workers were given 1,024 scenes, which is the limit, and 3,964 tiny jobs. 4K frames were then queued until the farm had no room for their tiles, which was at 47 | The leader peaked at 126 MB and an etcd member at 164 MB. etcd's database had 19 MB of its 2 GB. `library-memory`, the queue's 256 places and the limit on workers were not reached. [An earlier run](earlier-verdicts.md) with a full library took the leader to 887 MB |
| P86 | A baked scene was edited so that its sky named a file of the user's. `render` and `submit` were run on it under strace, as a folder and as a farm's scene | Each exited 2 and named the file. No system call touched that file, nor did one in `push` or `info`, which accept the scene. The API refused a job whose shot named it. The user's own `--shot` file did have it read, as it should |
| P95 | Workers were killed on three farms, which were then listed every 3 s | One of six, whose copies had been repaired, was forgotten after 601 s. Three of six that had the last copies of 34 regions were still known after 630 s, when the probe ended. Of three of five on an empty farm, two were forgotten after 601 s, and the third stayed, so three were known |
| P97 | The blobs on the disks of 32 workers were counted, after a push and a frame | 1,581 blobs had two copies, and the other 18 were on 24 workers or more. Of the 496 pairs of workers, 128 shared any of the former, and they were exactly the pairs within four places on one ring. Tiles were not counted. Six workers that stood at least five places apart were then destroyed together. The finished image was unchanged, and a new frame was exact |
| P156 | `submit` and `render` were given three bad output names, and an unknown config, display, view and space. Three black frames and a lit one were submitted | Each name was refused, and the farm got no job. A missing folder exits 1, and the rest exit 2. A camera that faced away, a light behind the surface and a dim light each got their own warning, and the lit frame got none |
| P49 | Read from [the studio's run](the-studio-after-the-speed-work.md) of f6c032c6, [400 workers](after-the-last-tile.md#on-400-workers) of eeba8f38, and [1,000 workers](speed-by-version.md#a-thousand-small-workers) of f5adb48 | With 1.5 TB and 256 samples, the slowest verified kind of frame took 91 s, and `regatta`, which was not verified, 156 s. 100 GB rendered on 400 capped workers, and 20 GB on 1,000. The run on 1,000 is of a much earlier build |
| P129 | Read from [the same run on 400 workers](after-the-last-tile.md#on-400-workers) | New lights took 12.1 to 14.4 s, outdoor views 18.9 to 23.0 s, and the interior 78.4 s. The promise says 11 to 12, 18 to 21 and 67 to 73. [Other machines](the-studio-after-the-speed-work.md#a-quarter-of-the-machines-lost-with-a-store) relit in 11.0 and 12.0 s, so the machines may be the cause |

## The verdicts

| Verdict | Means |
|-|-|
| held | A rule of the checker judged the promise in the runs that are named, where 7 stands for seed 12007, or else a probe or a measurement did. Most rules cover only a part of their promise |
| tests only | No run here judged it. The tests that are named cover a part of it. They were chosen by their names and subjects, and it is CI that runs them |
| known | A bug is open, though the runs that are named kept the rule |
| broken | The latest evidence contradicts the promise as it is worded |

A name such as `deep` is the file `test_deep.py` in tests/system. One with a dot is a suite of unit tests. The simulator has no deep image, shadow catcher or layer of primvars.

| Promise | Verdict | Runs | Tests | Note |
|-|-|-|-|-|
| P1 | held | all | `farm_faults` | |
| P2 | known | all | `farm_faults`, `history` | [An open bug](bugs/tiny-workers-outlast-the-simulator.md) |
| P3 | held | 1, 2, 3, 5, 7, 8 | `copies` | |
| P4 | held | all | `scene_names` | |
| P5 | held | 1, 3, 5, 7 | `history` | |
| P6 | tests only | | `local_farm` | |
| P7 | held | all | `local_farm` | |
| P8 | held | 1, 3, 5, 6, 7, 9 | `farm_faults` | No run timed an election |
| P9 | held | 9 | `history` | |
| P10 | held | 1, 3, 5, 7 | `etcd_members` | |
| P11 | held | 1, 5 | `skewed_clocks` | |
| P12 | held | all | `farm_commands` | |
| P13 | held | all | `farm_bits` | |
| P14 | held | all | `layers` | |
| P15 | held | all | `sequences` | |
| P16 | held | all | `farm_bake` | |
| P17 | held | all | `same_bits`, `threads` | One machine and one compiler |
| P18 | held | 1, 6 | `history` | |
| P19 | tests only | | `upgrade` | |
| P20 | held | 6 | `sequences` | |
| P21 | tests only | | `passes`, `layers` | |
| P22 | held | 1, 3, 5, 7 | `verify`, `diff` | |
| P23 | held | all | `farm_commands` | |
| P24 | held | all | `gateway` | |
| P25 | held | 1, 3, 5, 7 | `copies` | |
| P26 | held | 1, 3, 5, 7 | `gateway` | |
| P27 | held | 1, 2, 4, 7, 8 | `copies` | |
| P28 | held | all | | |
| P29 | held | all | `render` | |
| P30 | held | 1, 3, 5, 7 | `web_page`, `page_truth` | |
| P31 | held | 1, 3, 5, 7 | `live` | |
| P32 | held | 1, 3, 5, 7 | `live`, `live_rescue` | |
| P33 | held | 1, 7 | `farm_faults` | |
| P34 | held | 1, 7 | `farm_faults` | |
| P35 | held | 1, 7 | `farm_faults` | |
| P36 | tests only | | `bake`, `allow` | |
| P37 | held | all | `job_control` | |
| P38 | held | 5 | `job_control` | |
| P39 | tests only | | `job_control` | |
| P40 | held | 5 | `job_control` | After a mistake of the checker was mended |
| P41 | known | | `farm_sharing` | [An open bug](bugs/resting-job-loses-its-share.md) |
| P42 | held | [probe](#probes-of-eight-promises) | | 300 tiny frames, of which the slowest took 0.36 s |
| P43 | held | 6 | `farm_bounds` | |
| P44 | tests only | | `farm_replicas` | Not its time |
| P45 | tests only | | `farm_bounds`, `room_on_workers` | |
| P46 | tests only | | `full_disks` | |
| P47 | tests only | | `streaming_bake`, `render_memory` | |
| P48 | tests only | | `leftovers`, `farm_scenes` | |
| P49 | held | [measured](#probes-of-eight-promises) | | On earlier builds, and not on this one. The manual no longer states it in these words |
| P50 | held | all | `copies` | |
| P51 | held | all | `scene_names` | |
| P52 | known | all | `copies` | [An open bug](bugs/churn-outruns-repairs.md) |
| P53 | held | all | `farm_scenes` | |
| P54 | held | all | `farm_scenes` | |
| P55 | known | all | `job_control` | [An open bug](bugs/nobody-up-knows-of-a-change.md) |
| P56 | held | all | `job_control` | |
| P57 | held | 9 | `membership` | |
| P58 | tests only | | `membership` | |
| P59 | tests only | | `farm_commands` | |
| P60 | held | all | `farm_bake` | |
| P61 | held | 1, 3, 5, 7 | `readers` | |
| P62 | held | 1, 2, 4, 5, 7, 9 | `membership` | |
| P63 | held | all | `farm_commands` | |
| P64 | held | all | `farm_commands` | One `generate` took 141 s |
| P65 | held | 1, 2, 3, 4, 5, 6, 7, 8 | `copies` | |
| P66 | held | 1, 3, 5, 7 | `every_route`, `pipeline` | |
| P67 | held | 1, 3, 5, 7 | `simulator.TransientShots` | |
| P68 | tests only | | `doctor`, `doctor_foresight` | |
| P69 | tests only | | `hardening` | |
| P70 | tests only | | `local_farm` | |
| P71 | tests only | | `security` | |
| P72 | tests only | | `security` | |
| P73 | tests only | | `security`, `every_route` | |
| P74 | tests only | | `security` | |
| P75 | tests only | | `hardening`, `late_revocation` | |
| P76 | tests only | | `web_page` | |
| P77 | tests only | | `live` | |
| P78 | tests only | | `security` | |
| P79 | tests only | | `farm_hostile`, `security` | |
| P80 | tests only | | `farm_hostile` | The fuzzers too |
| P81 | tests only | | `allow`, `usd_omissions` | |
| P82 | tests only | | `furnace`, `direct_light` | |
| P83 | tests only | | `operators_slips`, `bake` | |
| P84 | tests only | | `released_farm`, `released_store` | |
| P85 | held | [probe](#probes-of-eight-promises) | | On two workers, and not with every limit reached |
| P86 | held | [probe](#probes-of-eight-promises) | | A scene whose own shot names a path |
| P87 | held | all | `farm_stalls` | |
| P88 | held | all | `exr_forms` | |
| P89 | held | all | `relighting` | |
| P90 | held | 6 | `relighting` | |
| P91 | held | 6 | `random_scenes` | |
| P92 | held | 6 | `farm_denoise` | |
| P93 | held | 1, 2, 4, 5, 7, 9 | `notice_with_a_store`, `simulator.Departures` | |
| P94 | held | 9 | `copies`, `simulator.ThreeCopies` | |
| P95 | held | [probe](#probes-of-eight-promises) | | Three farms, watched for over ten minutes |
| P96 | tests only | | `coordinator.SpeedsTest` | |
| P97 | held | [probe](#probes-of-eight-promises) | | A census of 32 workers, of which six were then lost |
| P98 | tests only | | `released_farm`, `upgrade` | |
| P99 | held | 2, 4, 8 | `store` | |
| P100 | held | 2, 4, 8 | `store` | |
| P101 | held | 2, 4, 8 | `store` | |
| P102 | held | 2, 4, 8 | `work_without_the_store` | |
| P103 | held | 2, 4, 8 | `s3_refusals` | |
| P104 | held | 2, 4, 8 | `backup` | |
| P105 | held | 4, 8 | | |
| P106 | held | 2, 4, 8 | `backup` | |
| P107 | tests only | | `simulator.Restore` | |
| P108 | tests only | | `store`, `simulator.MovedStore` | |
| P109 | tests only | | `simulator.RoomWithAStore` | |
| P110 | tests only | | `stored_oddities`, `simulator.Store` | |
| P111 | held | 9 | `production`, `relighting` | |
| P112 | tests only | | `networks_under_faults` | |
| P113 | held | all | `job_numbers` | |
| P114 | tests only | | `lost_shot` | |
| P115 | known | 1, 5 | `forgotten_records` | [An open bug](bugs/nobody-up-knows-of-a-change.md) |
| P116 | held | all | `job_control` | |
| P117 | tests only | | `partial_cuts`, `simulator.LastCopies` | |
| P118 | tests only | | `same_bits` | |
| P119 | tests only | | `light_paths` | |
| P120 | tests only | | `push_identity`, `usd_identity` | |
| P121 | tests only | | `push_identity`, `farm_bake` | |
| P122 | held | 6 | `animation` | |
| P123 | tests only | | `lost_shot` | |
| P124 | tests only | | `docs` | That holds each limit to its constant, and few limits are tried at their edge |
| P125 | tests only | | `worker.BundleTracer` | Too much light, on a worker |
| P126 | tests only | | `local_farm` | |
| P127 | tests only | | `farm_bake`, `large_masks` | |
| P128 | tests only | | `full_disks` | |
| P129 | broken | [measured](#probes-of-eight-promises) | | The last run missed all three ranges. The manual now gives that run's figures instead |
| P130 | tests only | | `scene_names` | |
| P131 | tests only | | `farm_scenes`, `scene_names` | |
| P132 | tests only | | `operators_slips`, `simulator.KeptImages` | |
| P133 | tests only | | `store` | |
| P134 | tests only | | `backup` | |
| P135 | tests only | | `leftovers` | |
| P136 | tests only | | `released_scenes` | |
| P137 | tests only | | `released_farm`, `upgrade` | |
| P138 | tests only | | `allow`, `usd_bystanders` | |
| P139 | tests only | | `allow` | |
| P140 | tests only | | `shots` | |
| P141 | tests only | | `usd_laid_shots`, `usd_shots_in_motion` | |
| P142 | tests only | | `linking`, `baked_emitters` | |
| P143 | tests only | | `lighting_controls` | |
| P144 | tests only | | `usd_mean_of_stills`, `usd_sharp_vectors` | |
| P145 | tests only | | `usd_composition`, `usd_lights`, `usd_surfaces`, `usd_visibility` | |
| P146 | tests only | | `usd_nests` | |
| P147 | tests only | | `usd_node_reference` | |
| P148 | tests only | | `usd_volumes`, `usd_hair` | |
| P149 | tests only | | `large_faces`, `sharp_folds` | |
| P150 | tests only | | `wide_scenes` | |
| P151 | tests only | | `color`, `texture_files` | |
| P152 | tests only | | `pictures`, `layers` | |
| P153 | tests only | | `docs` | |
| P154 | tests only | | `bundle`, `doctor`, `own_etcd` | No test starts a farm under systemd or Slurm |
| P155 | tests only | | `config` | |
| P156 | held | [probe](#probes-of-eight-promises) | | Seven bad names, and three black pictures |
| P157 | tests only | | `info`, `reading_from_a_farm` | |
| P158 | tests only | | `openapi`, `pipeline` | |
| P159 | tests only | | `metrics`, `explain` | |
| P160 | tests only | | `live_edits`, `live_rescue` | |
| P161 | tests only | | `display` | |
| P162 | tests only | | `security` | |
| P163 | tests only | | `security`, `hardening` | |
| P164 | tests only | | `etcd_recovery`, `etcd_upkeep` | |
| P165 | tests only | | `etcd_recovery`, `operators_slips` | |
| P166 | tests only | | `pbrt_references`, `gltf` | |
| P167 | tests only | | `animation`, `streaming_bake` | |
| P168 | held | 2, 3, 4, 6, 7, 8 | `sequence_faults` | |
| P169 | held | 2, 3, 4, 6, 7, 8 | `written_sequences` | |
| P170 | tests only | | `written_sequences`, `sequence_faults` | |
| P171 | held | 2, 3, 4, 6, 7, 8 | `sequence_faults` | |
| P172 | held | 3, 4, 6, 7, 8 | `written_sequences` | |
| P173 | held | 2 | `sequence_faults` | |
| P174 | held | 2, 3, 4, 6, 7, 8 | `written_sequences` | |
| P175 | held | 2, 3, 4, 6, 7, 8 | `written_sequences` | |
| P176 | held | 2, 3, 4, 6, 7, 8 | `written_sequences` | |
| P177 | held | 2, 3, 4, 5, 6, 7, 8, 9 | `light_cache_faults` | |
| P178 | tests only | | `light_cache` | |
| P179 | tests only | | `farm_light_cache` | |
| P180 | tests only | | `light_cache` | |
| P181 | held | 6 | `farm_light_cache` | |
| P182 | tests only | | `pilot` | |
| P183 | tests only | | `usd_memos` | |
| P184 | tests only | | `usd_memos`, `push_identity` | |
| P185 | tests only | | `hosts` | |
| P186 | tests only | | `partial_cuts`, `simulator.BusyDisks` | |
| P187 | tests only | | `farm_replicas`, `hosts` | |
| P188 | tests only | | `usd_passes`, `random_passes` | |
| P189 | tests only | | `usd_fog_layers`, `light_cache` | |
| P190 | tests only | | `usd_passes` | |
| P191 | tests only | | `usd_passes`, `random_passes` | |
| P192 | tests only | | `exr_forms` | |
| P193 | tests only | | `exr_forms` | |
| P194 | held | 6 | `farm_denoise` | |
| P195 | tests only | | `studio_usd` | |
| P196 | tests only | | `hydra` | |
| P197 | tests only | | `blender_addon` | |
| P198 | held | all | `simulator.WorkUnderWay` | |
| P199 | tests only | | `worker.Relays` | The routes only. [Seed 11005](testing-passes-files-and-hosts.md) held on an earlier build |
| P200 | held | 2, 3, 4, 5, 6, 7, 8, 9 | `deep` | |
| P201 | held | 2, 3, 4, 5, 6, 7, 8, 9 | `deep` | |
| P202 | held | 2, 3, 6, 7, 8 | `deep` | |
| P203 | tests only | | `deep`, `usd_deep` | |
| P204 | tests only | | `deep`, `page_truth` | |
| P205 | tests only | | `usd_deep` | |
| P206 | tests only | | `deep` | Its memory, and not its room on the disks |
| P207 | held | 2, 3, 4, 5, 6, 7, 8, 9 | `shadow_catcher` | |
| P208 | tests only | | `shadow_catcher` | |
| P209 | held | 2, 3, 4, 5, 6, 7, 8, 9 | `usd_data_layers`, `closest_sample` | |
| P210 | tests only | | `usd_data_layers` | |
| P211 | tests only | | `usd_data_layers`, `closest_sample` | |
| P212 | tests only | | `usd_data_layers` | |
| P213 | held | 2, 3, 4, 5, 6, 7, 8, 9 | `usd_data_layers` | |
