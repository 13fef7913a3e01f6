# A verdict for each promise, at 668e1aaf

88 held, 7 broken, 16 known, 56 not judged. *Held* means that no check failed; a check may cover only a part of its promise. The bugs behind the broken ones have since been fixed, and the records were not made again.
An independent tester of the core judged [the promises](../tools/history/promises.md), with scripts that are not in this repository. [The earlier verdicts](earlier-verdicts.md) are of builds up to d44ac740.

| Record | Farm | Faults | Commands | Jobs |
|-|-|-|-|-|
| T1 | tools/history, seed 9101: 3 domains, volumes, clocks, drains, five kinds of client | 3 | 3,859 | 189 |
| T2 | seed 9102: a folder store, secrets, small limits, drains | 8 | 3,110 | 320 |
| T3 | seed 9103: 3 copies, drains, gateways | 19 | 15,564 | 907 |
| T4 | seed 9104: volumes, clocks, Python | 16 | 2,756 | 277 |
| R | promises/rig, seed 9105: S3, secrets, a restore | | 477 | 39 |

Besides, `fuzz.py` ran some 40 seeds on cramped farms, and `probes.py` has the directed cases.

| Promise | Verdict | Evidence |
|-|-|-|
| P1 | held | the records T1 to T4 and R |
| P2 | held | the records T1 to T4 and R |
| P3 | held | T1, T4: power losses on ext4 images, and restarts of the whole farm |
| P4 | held | the records T1 to T4 and R |
| P5 | held | T1, T4: power losses on ext4 images, and restarts of the whole farm |
| P6 | held | T1, T4: power losses on ext4 images, and restarts of the whole farm |
| P7 | held | the records T1 to T4 and R |
| P8 | held | the records T1 to T4 and R |
| P9 | held | T3: hung and dead disks, etcd's disks, outages, lost tiles, two disks, an idle farm |
| P10 | held | T3: hung and dead disks, etcd's disks, outages, lost tiles, two disks, an idle farm |
| P11 | held | T1, T4: clocks days apart; but see P55 |
| P12 | held | the records T1 to T4 and R |
| P13 | held | the records T1 to T4 and R |
| P14 | held | the records T1 to T4 and R |
| P15 | held | the records T1 to T4 and R |
| P16 | held | the records T1 to T4 and R |
| P17 | held | in part: other workers, threads and memory; one compiler |
| P18 | held | T4: corrupt disks, lost answers, late requests |
| P19 | held | in part: a rolling restart in T3; no other kernel |
| P20 | held | T1: sequences, live, readers, Python |
| P21 | known | README's known issues; not tried here |
| P22 | held | the records T1 to T4 and R |
| P23 | held | the records T1 to T4 and R |
| P24 | held | the records T1 to T4 and R |
| P25 | held | T1, T4: power losses on ext4 images, and restarts of the whole farm |
| P26 | held | the records T1 to T4 and R |
| P27 | held | T3: hung and dead disks, etcd's disks, outages, lost tiles, two disks, an idle farm |
| P28 | held | the records T1 to T4 and R |
| P29 | held | the records T1 to T4 and R |
| P30 | known | README's known issues; not tried here |
| P31 | held | T1: sequences, live, readers, Python |
| P32 | held | T1: sequences, live, readers, Python |
| P33 | held | T3: hung and dead disks, etcd's disks, outages, lost tiles, two disks, an idle farm |
| P34 | held | the records T1 to T4 and R |
| P35 | held | T3: hung and dead disks, etcd's disks, outages, lost tiles, two disks, an idle farm |
| P36 | not judged |  |
| P37 | held | the records T1 to T4 and R |
| P38 | **broken** | polled_images_shut_the_farm, refine_is_refused_for_its_own_draft |
| P39 | held | the records T1 to T4 and R |
| P40 | held | the records T1 to T4 and R |
| P41 | **broken** | frames_without_pages_hold_the_farm |
| P42 | held | T3: hung and dead disks, etcd's disks, outages, lost tiles, two disks, an idle farm |
| P43 | held | in part: R's peaks, with no cgroup and not at the limits |
| P44 | known | README's known issues; not tried here |
| P45 | held | in part: probes `tinyback`, `smallmemory` |
| P46 | **broken** | a full disk cost more than time, in finds 1 and 4; see also the leads |
| P47 | known | README's known issues; not tried here |
| P48 | not judged |  |
| P49 | known | README's known issues; not tried here |
| P50 | held | the records T1 to T4 and R |
| P51 | held | the records T1 to T4 and R |
| P52 | known | README: a cramped farm, and churn. The records held |
| P53 | held | the records T1 to T4 and R |
| P54 | held | the records T1 to T4 and R |
| P55 | known | README: etcd going back in time. The records held, with T3's amnesia |
| P56 | held | the records T1 to T4 and R |
| P57 | held | T1, T4; the fuzzer; probes `many`, `manystore`: 900 jobs, and a drain just after a failover |
| P58 | held | T1, T4; the fuzzer; probes `many`, `manystore`: 900 jobs, and a drain just after a failover |
| P59 | held | the fuzzer, and probes `unjudged`, `rename` |
| P60 | held | T1: sequences, live, readers, Python |
| P61 | held | T1: sequences, live, readers, Python |
| P62 | held | the fuzzer, and probes `unjudged`, `rename` |
| P63 | **broken** | small_disk_makes_a_full_farm_exit_2 |
| P64 | held | the records T1 to T4 and R |
| P65 | known | README: damage that only `info --verify` saw. The records held |
| P66 | held | T4: corrupt disks, lost answers, late requests |
| P67 | not judged |  |
| P68 | held | in part: R once healed, and probe `unjudged` |
| P69 | held | the fuzzer, and probes `unjudged`, `rename` |
| P70 | held | in part: probe `quick`, one case each |
| P71 | not judged |  |
| P72 | not judged |  |
| P73 | held | R, with tokens |
| P74 | held | R, with tokens |
| P75 | held | R, with tokens |
| P76 | held | in part: probe `quick`, one case each |
| P77 | not judged |  |
| P78 | not judged |  |
| P79 | not judged |  |
| P80 | not judged |  |
| P81 | not judged |  |
| P82 | known | README's known issues; not tried here |
| P83 | not judged |  |
| P84 | known | README's known issues; not tried here |
| P85 | held | in part: R's peaks, with no cgroup and not at the limits |
| P86 | not judged |  |
| P87 | held | in part: every stall that was seen had its reason |
| P88 | held | the records T1 to T4 and R |
| P89 | held | the records T1 to T4 and R |
| P90 | not judged |  |
| P91 | held | the records T1 to T4 and R |
| P92 | known | README's known issues; not tried here |
| P93 | **broken** | notice_beside_a_full_disk |
| P94 | held | T3: hung and dead disks, etcd's disks, outages, lost tiles, two disks, an idle farm |
| P95 | held | in part: probe `tenminutes` |
| P96 | not judged |  |
| P97 | held | in part: the earlier coordinator scripts, 18 of 18 |
| P98 | not judged |  |
| P99 | held | T2, R and the fuzzer |
| P100 | held | T2, R and the fuzzer |
| P101 | held | T2, R and the fuzzer |
| P102 | **broken** | frames_without_pages_hold_the_farm |
| P103 | held | T2, R and the fuzzer |
| P104 | held | T2, R and the fuzzer |
| P105 | held | T2, R and the fuzzer |
| P106 | held | T2, R and the fuzzer |
| P107 | held | in part: probe `quick`, one case each |
| P108 | not judged |  |
| P109 | **broken** | polled_images_shut_the_farm, refine_is_refused_for_its_own_draft |
| P110 | held | in part: T2's wrong bytes |
| P111 | not judged |  |
| P112 | not judged |  |
| P113 | held | the records T1 to T4 and R |
| P114 | held | the fuzzer, and probes `unjudged`, `rename` |
| P115 | known | README: etcd going back in time. The records held, with T3's amnesia |
| P116 | held | the records T1 to T4 and R |
| P117 | not judged |  |
| P118 | held | in part: `verify` on crops |
| P119 | not judged |  |
| P120 | not judged |  |
| P121 | not judged |  |
| P122 | not judged |  |
| P123 | held | the fuzzer, and probes `unjudged`, `rename` |
| P124 | known | README's known issues; not tried here |
| P125 | not judged |  |
| P126 | not judged |  |
| P127 | held | in part: probes `tinyback`, `smallmemory` |
| P128 | not judged |  |
| P129 | not judged |  |
| P130 | not judged |  |
| P131 | not judged |  |
| P132 | not judged |  |
| P133 | not judged |  |
| P134 | known | README's known issues; not tried here |
| P135 | not judged |  |
| P136 | not judged |  |
| P137 | not judged |  |
| P138 | not judged |  |
| P139 | not judged |  |
| P140 | held | in part: probe `quick`, one case each |
| P141 | not judged |  |
| P142 | not judged |  |
| P143 | not judged |  |
| P144 | not judged |  |
| P145 | not judged |  |
| P146 | known | README's known issues; not tried here |
| P147 | not judged |  |
| P148 | not judged |  |
| P149 | not judged |  |
| P150 | not judged |  |
| P151 | not judged |  |
| P152 | not judged |  |
| P153 | not judged |  |
| P154 | not judged |  |
| P155 | held | in part: probe `quick`, one case each |
| P156 | held | in part: probe `quick`, one case each |
| P157 | not judged |  |
| P158 | not judged |  |
| P159 | not judged |  |
| P160 | known | README's known issues; not tried here |
| P161 | not judged |  |
| P162 | held | R, with tokens |
| P163 | held | in part: the earlier coordinator scripts, 18 of 18 |
| P164 | not judged |  |
| P165 | held | in part: the earlier coordinator scripts, 18 of 18 |
| P166 | not judged |  |
| P167 | not judged |  |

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
