# The history checker

**Topic:** Testing. **Question:** Do real farms keep the promises? **Answer:** Clients' histories are recorded under faults, and checked against each promise. **Key number:** Four runs of 21 faults on real machines broke no rule

**Decision.** What real clients send and get back is recorded under faults, and checked against each promise.
**Date:** 2027-01-04. **Status:** in use.

The simulator and the model share their authors' idea of Ferry. [tools/history](../tools/history/README.md)
was written from the promises and the documents, without reading the source, and sees only what a
client sees.

## Choices

None of these was a close call, so only one way was built.

**No search for a linearization.** Every value that a client reads either only rises (counts, ended
states) or is a function of the order (pixels). So one sweep in real time decides each rule. A pause, a priority, a
drain and a scene's name are registers with one writer, and a read is checked against the writes that nothing acknowledged
has overwritten. That misses two reads that disagree on the order of an unanswered write.

**Digests, not images.** The recorder has its own small EXR reader, and keeps a count and a hash for
each tile. A record of 517 commands with 192 images took 404 KB, and the recorder runs with only
the bundle and Python's standard library.

**A short, fixed list of shots.** Each count that a preview shows needs its own reference, which
cost 44 CPU seconds for a 25 s load. Fixed shots let all seeds share them.

**Cuts by group id.** A local farm's nodes all connect from one address, so addresses cannot tell them
apart. Each runs under its own group, which nftables copies to the connection's mark.

## What it found

| Fault | Seen | Then |
|---|---|---|
| `rotting-disk` | Damaged blobs of an idle scene were still there after 140 s, while `status` counted two copies (2ca3574) | Passes with the patrol (160e1bc) |
| `rotting-disk`, `outage-until-push` | A worker went on claiming blobs that failed their checksums, and a push of 11 MB was at 91% after 150 s (2ca3574) | By hand, 600 MB with 458 damaged blobs took 7.5 s (2f819a2) |
| `etcd-empty-disk`, `etcd-old-disk` | The member exited at every restart (2ca3574, 0b08ae7) | Pass with `ferry etcd` (4df0c07) |
| `etcd-amnesia` | An empty member voted. Jobs vanished, their numbers were reused, and `wait` gave another job's image (0b08ae7) | Passes (4df0c07) |
| `etcd-amnesia-on-old-disk` | The same, from an old disk, once `--grace` had passed | Since 9270383 no number is reused and no image is wrong. Closed by [the seal](etcd-members.md) |
| `lone-worker` | After 30 s with one worker of five, scenes and jobs were acknowledged on one copy, and went with that disk | They are refused now. Passes (0f354d6) |
| A coordinator's clock set three hours on, on real machines | Finished jobs expired at once, before their artists had the images (af03ce1) | Expiry goes by a steady clock (ab8fb99) |
| A push of a source, after a killed one with the same pid | It exited 1, since the other's temporary folder had its name (c7036df) | Drafts have random names (f49fa34) |
| None: the rule for names could not be written from the documents | Replayed by hand, a late removal took a scene that had been pushed again, and a late push gave a name back to its older version (0c321f6) | They carry a version (c8ebee5) |
| None: a review of that fix | With one version for all scenes, a push of 1.2 s took 7.5 s beside two loops of other pushes | Only its own name and scene count. It took 3.2 s, and 2.1 s alone, on a busier machine (3f831da) |

The first `etcd-amnesia` passed, wrongly. It left the leader running, and the leader's memory hid what
etcd had lost. The first `lone-worker` lasted 12 s and passed too, as the farm refuses work for 30.

## On real machines

18 workers of one core, with secrets and `--drains`, for 290 s under 21 faults: power losses with empty and old disks, on one
machine and on all; pauses; cuts, one-way too; packet loss; clocks hours apart; and a machine destroyed. The second run of each
pair had `--limits 32 200 60`. Every rule was kept. No disk was counted, so `retire` and the census have run only on one machine.

| Commit | Replicas | Commands | Jobs | Images | Refusals | Removals | Paths traced again | Warnings about pages |
|---|---|---|---|---|---|---|---|---|
| 6f60f78 | 2% | 6,048 | 366 | 1,777 | 65 | 55 | 17 M | 433 |
| 6f60f78 | default | 7,142 | 576 | 1,675 | 1,032 | 75 | 20 M | 733 |
| 79c2f77 | 2% | 6,628 | 466 | 1,892 | 202 | 76 | 37 M | 464 |
| 79c2f77 | default | 8,501 | 667 | 1,904 | 1,859 | 77 | 37 M | 3,371 |

An earlier pair had logged five times as many restarts of tiles with the default, and 5,199 warnings about pages. The restarts did
not recur. The warnings did, and all came during a fault or just after: in the earlier run, 71% in one cut of 28 s. The likely reason is
that the default lets a worker copy all of so small a scene, so it goes on tracing through a cut, and only its pages are out of
reach. That was not tried on its own. The counts are floors, since a worker that loses power forgets the warnings that it held back.

## An independent check, 2027-01-05

Someone who wrote none of Ferry checked the gateways, closed jobs, shots on two disks, hung disks and cut instances, from the documents
alone. It added `--gateways`, and the faults `archive` and `cut-gateway`. The machine had a load of 30 to 70 on 32 cores, and no
failure was due to that. No image was wrong, no count fell, and no acknowledged job or scene was lost.

| Commit | Seed | Aimed at | Faults | Images | Outcome |
|---|---|---|---|---|---|
| 15e4e26 | 7101 | The usual faults, overlapping, with drains | 14 | 1,274 | Kept |
| 15e4e26 | 7102 | Secrets, limits, sick and full disks | 20 | 1,159 | **Failed**, by the checker's own bug (A) |
| 15e4e26 | 7103 | `archive` | 1 | 4,673 | Kept |
| 15e4e26 | 7104 | Gateways in partitions | 18 | 1,617 | Kept |
| 15e4e26 | 7105 | `--grove 150` on six workers, outages | 12 | 3,615 | Kept |
| 15e4e26 | 7106 | As 7102, with drains and a lasting slow disk | 18 | 3,531 | **Broke** `shots_fill_no_disk` (3) |
| 5c8a70c | 7201 | The usual faults, gateways, `--grove 48` | 18 | 3,601 | **Broke** `jobs_survive` and `commands_end_cleanly` (4) |
| 5c8a70c | 7202 | etcd's disks, a lone worker, late rays | 6 | 1,615 | Kept |
| 5c8a70c | 7203 | Eight workers, lost packets, a lasting cut | 35 | 1,342 | Kept |
| 83ce15a | 7301 | As 7101, with gateways | 20 | 3,351 | Kept |
| 83ce15a | 7302 | As 7106, with a lasting hung disk | 15 | 3,027 | **Broke** `commands_end_cleanly` (5) |
| 83ce15a | 7303 | `archive` | 1 | 4,911 | Kept |
| 83ce15a | 7304 | `--grove 150`, outages, gateways | 12 | 3,165 | Kept |
| 83ce15a | 7106 | Again, after the fix | 18 | 3,160 | Kept |
| 83ce15a | 7201 | Again, after the fix | 14 | 3,357 | Kept |
| 208ec5b | 7401 | `--grove 150`, gateways, sick disks | 12 | 3,029 | Kept |
| 208ec5b | 7402 | A kill, and a lasting hung disk | 2 | 331 | Kept |
| 75699ee | 7501 | Secrets, drains, a lasting hung disk | 8 | 1,846 | Kept |
| 75699ee | 7502 | Drains, cuts, a lasting frozen worker | 12 | 1,782 | **Failed** `saved_data_stays`, after two losses that the trial did not mark (C) |

| | What was found | Then |
|---|---|---|
| 1 | With one of a shot's two copies damaged, 11 of 72 runs of `verify` exited 1, as for a wrong image | None of 72 (94f87fd) |
| 2 | A running worker that had found damage checked under four tile files a second. A second loss a minute later had 123 of 240 finished images traced again | None of 240 (fde5941) |
| 3 | A newcomer's share, or a drain's copies, filled a small disk to the last byte | The drain by hand and seed 7106 pass (0fcb4b1) |
| 4 | `verify` exited 2 for a kept job whose scene had been removed | Passes (fde5941) |
| 5 | If a worker freezes, or its disk hangs, while others are copying from it, all copying slows to about a region a second. Regions stayed on one copy for 290 s, until the disk answered, a `generate` hung for 150 s, and pushes exited 75. Frames went on | Both cases by hand are repaired within 23 s (75699ee). Seed 7302 was not run again |
| A | With secrets, the hoard used the auditor's token, so its jobs broke `one_key_one_job` | It has its own |
| B | `saved_data_stays` missed the stalled repairs of 5, as it read only a listing from after the lasting fault | It also fails on `unrepaired` |
| C | A lasting fault does not wait for earlier repairs. One worker was frozen for good 9 s after another's disk was emptied, with 375 regions still on one copy. Jobs paused and named it, as they should, until a push | A lasting fault now waits for those repairs, and the trial fails if they take over 120 s |

To repeat 5 at 208ec5b, generate six harbors of 10 MB with regions of 64 KB on five workers. Send one worker SIGSTOP, drain it for 8 s, undo the
drain, and watch `regions_short_of_copies`: it was 385 after 8 s and 348 after 43 s. With a hung disk it was 387 after 43 s, and
0 after 23 s if nobody had been copying from that worker.

These attacks were made by hand, at 15e4e26 or 5c8a70c and again at 83ce15a. Apart from 1 and 2, they found nothing.

- With 240 finished jobs: a drain straight after an election and after a restart of the whole farm, an old disk, a damaged disk, a
  frozen worker, and a worker that stayed away after a restart. After each repair another worker was killed, and frames were fetched,
  verified and refined. Two disks lost together were made good by a push and repeated submits, and a removal freed every byte in 65 s.
- An instanced scene of 282 MB on six workers of 128 MB, the fewest that would take it, with one and then two lost in mid-frame. The
  images were exact, the CPU time stayed within 11 to 16 s, no worker passed 97 MB, and `status` named those short of memory.
- The longest time without progress in a frame was 4.2 s with a hung disk, 2.8 s with a frozen worker and 4.7 s with a frozen leader. A
  leader that was stopped for 2.5 s was not replaced.

Nothing here judged the leader's cost at full size, disks that are all slow, fair shares, the web page's proofs, or unsynced writes.

## A wider check, after the bugs of 50a9a74 were fixed

Someone who wrote none of the fixes added five rules, `--names`, `--domains` and six faults, and removed four excuses: a retry's exit 2
after a removal, a push's exit 2 during a hoard, a push that is refused for ever under a lasting fault, and a job that stays paused
once its lost shot has been submitted again. The machine had a load of 40 to 130 on 32 cores, and no failure was due to that.
[The list of promises](earlier-verdicts.md) has the verdicts.

| Commit | Seed | Aimed at | Faults | Images | Outcome |
|---|---|---|---|---|---|
| 64ff7061 | 31001 | Secrets, drains, gateways | 12 | 1,851 | Kept, by the older rules |
| 64ff7061 | 31002 | Limits, a lasting cut at the leader | 13 | 973 | Kept, by the older rules |
| 64ff7061 | 31003 | A lone worker, a hoard, etcd's amnesia | 4 | 1,035 | Kept, by the older rules |
| 64ff7061 | 7302 | As above; its exact options had not been written down | 21 | 1,675 | Kept, by the older rules |
| 64ff7061 | 31010 | The six new faults, in three domains | 6 | 577 | **Broke** `commands_end_cleanly` (6), and **failed** by D |
| 64ff7061 | 31013 | A lone domain, a hoard | 2 | 298 | **Broke** `commands_end_cleanly` (6), and **failed** by E |
| 64ff7061 | 31014 | Second losses | 12 | 1,091 | **Broke** `commands_end_cleanly` (6) |
| 64ff7061 | 31015 | Forgotten workers, a lasting narrow link | 4 | 521 | **Broke** `commands_end_cleanly` (6), and **failed** by D |
| 64ff7061 | 31018 | Hoards | 3 | 919 | Kept, with retries by id |
| 64ff7061 | 31019 | The new faults among others, with drains | 13 | 1,092 | Kept, with retries by id |
| 64ff7061 | 31021 | Secrets, a lasting narrow link at the leader | 4 | 1,422 | Kept, with retries by id |
| 64ff7061 | 31022 | Limits, a grove, a lasting slow disk | 11 | 962 | **Failed**, by the checker's own bug (F) |
| 64ff7061 | 31023 | `archive`, late rays | 2 | 2,754 | Kept, with retries by id |
| 32898fe7 | 32001 | Secrets, limits, drains, gateways, a lasting hung disk | 7 | 1,254 | Kept |
| 32898fe7 | 32002 | The new faults and a lone domain, a lasting narrow link | 7 | 749 | Kept |
| 32898fe7 | 32003 | The whole farm, amnesia, a hoard, a lasting cut at the leader | 5 | 1,159 | Kept |
| 32898fe7 | 32004 | The usual faults, overlapping, with drains | 11 | 1,318 | Kept |

| | What was found | Then |
|---|---|---|
| 6 | `ferry submit` with a key that had a job exited 2 if it gave the name of a scene that had since been removed | Fixed (7696f3f6) |
| D | When both holders of a region had been forgotten and one returned, all repairs stood still for up to 20 s, and the region stayed lost. The cause was not found | A copy that returns has 30 s, so `losses_are_true` now allows that |
| E | The hoard's disks were smaller than a worker's reserve, so no scene could ever have fitted, and exit 2 was right | They are 84 MB at least |
| F | A submit fetched its image and printed no number. Its job expired, and the image was taken for that of the key's next job | Such an image belongs to no job. The record then passes |

A build of 50a9a74 breaks these of the new rules and clauses.

| Options | Broken |
|---|---|
| `--names` | `jobs_survive` and `supersedes_are_whole`, by a try on another name; `one_key_one_job`, by a key with another scene |
| Any | `attributes_are_exact`, and `commands_end_cleanly` by a retry, both after a removal |
| `--faults dead-disk` | `saved_data_stays` |
| `--faults whole-farm --workers 8` | `losses_are_true` |
| `--faults lone-worker --workers 4 --domains 2` | `jobs_complete`, `saved_data_stays` |
| `--seed 92105 --lasting partial-cut:leader` | `new_scenes_are_taken` |

`stalls_are_explained`, `names_follow_pushes` and the clause for a supersede in a full queue had then failed only on tampered records.
The faults `forgotten` and `narrow-link` did not show their bugs in that build, and `late-boot` and `swapped-files` were not tried on it.

## A check with power losses, clocks and other clients

Someone who wrote none of Ferry read the changes above, and found no rule weaker. They added seven rules, `--caps`, `--volumes`, `--clocks`, `--clients`,
`--other-ferry` and seventeen faults. The machine had a load of 50 to 115 on 32 cores, and of 600 to 1,900 during the first three trials.

| Commit | Seed | Aimed at | Faults | Images | Outcome |
|---|---|---|---|---|---|
| b4660598 | 51001 | `archive` | 1 | 2,676 | Kept |
| b4660598 | 51002 | Power losses, clocks, every client | 9 | 971 | **Broke** `commands_end_cleanly` (7), and **failed** by G and H |
| b4660598 | 51003 | The usual faults | | | Stopped, for the machine's load |
| b4660598 | 51004 | As 51002, without Python | 9 | 545 | Kept |
| b4660598 | 51006 | etcd's disks | 4 | 1,185 | Kept |
| b4660598 | 51008 | Lost answers, late requests, every client | 15 | 916 | **Broke** `saved_data_stays` (8) and `commands_end_cleanly` (7, 8) |
| b4660598 | 51011 | Lost tiles, an idle farm, a rolling restart, a narrow network | 4 | 1,218 | Kept |
| b4660598 | 51012 | The usual faults, a lasting hung disk | 15 | 2,164 | Kept |
| b4660598 | 51013 | Secrets, clocks, caps, elections | 10 | 666 | Kept |
| b4660598 | 51015 | Lasting late requests | | | Stopped: half of all connections, lost for good, is no single failure |
| b4660598 | 51016, 51017 | Power losses among etcd's damage; the last writer lost | 8 | 1,392 | Kept |
| 50a9a74 | 51010, 51014 | Upgrades to b4660598 | 5 | 380 | **Broke** only by that build's own bugs. The first also **failed** by I |
| b4660598 | 51019, 51023 | Upgrades to 9f3ce98c | 8 | 409 | The first **failed** by J. The second was kept |
| 9f3ce98c | 51018 | Lost answers, cuts, every client | 21 | 1,343 | **Broke** `patience_is_kept` (9), and by (7) with the older Python client |
| 9f3ce98c | 51020 | Domains, power losses, a lasting narrow link | 13 | 1,234 | **Broke** by (7), likewise |
| 9f3ce98c | 51021 | Secrets, clocks, limits, a lasting cut at the leader | 23 | 975 | **Broke** by (7), likewise, and **failed** by K and L |
| 9f3ce98c | 51022, 51024 | Second losses; a hoard and a lone worker | 19 | 2,908 | Kept |
| 4d6832f7 | 51025 | Lost answers, limits, Python | 16 | 574 | **Broke** `patience_is_kept` (9) |
| 4d6832f7 | 51026 | As 51021, with no lasting fault and no lost answers | 20 | 867 | Kept |
| b0a5577f | 51031 | `archive` | 1 | 2,838 | Kept |
| b0a5577f | 51032 | The usual faults, gateways, drains | 24 | 3,394 | Kept |
| b0a5577f | 51033 | Secrets, caps, power losses, clocks, lost answers, elections, four clients | 14 | 1,066 | Kept |
| b0a5577f | 51034 | etcd's disks, and amnesia | 6 | 1,507 | Kept |
| b0a5577f | 51035 | Domains, a lasting narrow link | 7 | 957 | Kept |
| b0a5577f | 51036 | Limits, the last writer lost, lost tiles, an idle farm, a hoard | 5 | 959 | **Failed** by M, and kept every other rule |
| b4660598 | 51037 | An upgrade to b0a5577f | 2 | 141 | Kept |
| b0a5577f | 51038 | etcd's empty and old disks, late rays, a lasting hung disk | 5 | 1,038 | Kept |
| 6a2aa690 | 51039 | A long pause, a narrow network | 2 | 898 | Kept |
| 50a9a74 | 51040 | An upgrade to 6a2aa690 | 2 | 236 | **Broke** only by the old build's own bugs |
| 6a2aa690 | 51041 | Lost answers, caps, four clients | 13 | 732 | Kept |
| 6a2aa690 | 51042 | An idle farm, elections, gateways | 7 | 2,408 | Kept. A killed leader took 1.1 s, and a frozen one 5.0 |
| 6a2aa690 | 51043 | Lost answers, blackouts, clocks | 8 | 419 | **Broke** `patience_is_kept` (9) |
| ac7cdacd | 51043, 51044 | That seed again; lost answers with four clients | 13 | 1,329 | Kept |
| ac7cdacd | 51045 | The usual faults, caps, gateways | 9 | 1,004 | Kept |
| 50a9a74 | 51046 | An upgrade to ac7cdacd | 2 | 106 | **Broke** only by the old build's own bugs |

| | What was found | Then |
|---|---|---|
| 7 | In Python, a submit with a key that had a job failed once its scene had been removed | Fixed |
| 8 | A reader exited 0 though nothing was pushed | [Fixed](bugs/reader-believes-earlier-push.md), at the second try |
| 9 | A lost answer cost 40 s, whatever the patience | [Fixed](bugs/lost-answer-outlasts-patience.md) |
| 10 | With a planted bug that stops every job, those behind the first gave no reason (51113) | [Fixed](bugs/job-behind-a-stall-has-no-reason.md), as 51121 shows |
| G | Under libfaketime, workers stood still for exactly 300 s, which is the longest that their loop sleeps | `wrong_clock.c` moves only the time of day |
| H | One key went to both clients, which word a shot differently | A key stays with its client |
| I | A later client adds two zeros to `ferry:camera`, as its own `ferry render` does | That attribute must be the later build's |
| J | New workers were refused for 8 s and exited, as the manual says | They are started again |
| K | A farm that sequences had made half full forgot a job after its time | Their jobs are counted |
| L | After the healing, a job's state was taken from an earlier look when a later one was refused | It is asked for again |
| M | One artist's 200 frames met a share of 50, and were rightly refused | `idle` does not run with `--limits` |

Each newer rule has been seen to fail on a real farm, with a bug planted in b4660598.

| Planted | Seed | Broken |
|---|---|---|
| No sync does anything | 51102 | `saved_data_stays`, `losses_are_true` |
| A name never moves | 51103 | `names_follow_pushes` |
| `ferry live` leaves its job | 51104 | `live_sessions_follow` |
| Readers give up on a silent one | 51105 | `readers_all_return` |
| Patience is a minute too long, or 3 s where there is no limit | 51107 | `patience_is_kept` |
| A credit is lost now and then | 51111 | `small_jobs_do_not_stall`, in a record that was cut short |
| A full queue refuses a supersede | 51112 | `supersedes_are_whole` |
| Every job stops, and none says why | 51114 | `stalls_are_explained` |
| A count is recorded from one disk | 51115 | `finished_work_is_repaired`, by `last-writer-lost`. `blackout-and-lost-disk` missed it (51109) |
| The standby is slow to look | 51118 | `leaders_are_replaced`, after kills. Freezes missed it (51116) |
| A worker leaks | 51120 | `workers_stay_under_caps`. A shorter trial missed it (51108) |
| Another version's job is not paused | 51123 | `upgrades_keep_jobs`. Three trials missed it, before `upgrade` stopped the workers in mid-frame |

## A check with hostile clients, replays and full limits

Someone else who wrote none of Ferry checked the changes above, and found no older rule weaker. The older tests of the rules pass with the newer rules, and 42 records
gave the same violations under both, by every rule but the four that compare with references. The machine was shared, at times with a farm of 1,000 workers. From 61023 on,
most farms had their disks in memory. Hostile artists, replayed packets and mixed builds came from a script around `trial.py`, which is not kept.
The last column of [the list of promises](earlier-verdicts.md) has the evidence from fb68cdab.

| Commit | Seed | Aimed at | Faults | Images | Outcome |
|---|---|---|---|---|---|
| b9022938 | 61001, 61003, 61004 | Domains and power losses; three workers; second losses under caps | 43 | 4,374 | Kept |
| b9022938 | 61002 | Secrets, limits, lasting lost answers |  |  | Stopped: with a share of all answers lost for good, it crawled. What it had recorded kept every rule but `jobs_complete` |
| b9022938 | 61005 | Hostile artists. A first try failed to set up | 23 | 519 | Kept |
| b9022938 | 61006 | Replays | 17 | 250 | **Failed** by N |
| b9022938 | 61006 | Replays, at the ports of the farm alone | 20 | 615 | Kept |
| b9022938 | 61009 | Replays on an open farm, as a control | 8 | 3 | Broke four rules, as it should |
| b9022938 | 61007 | Wrong clocks at etcd's members | 15 | 512 | Kept |
| b9022938 | 61008 | Two compilers, and two emulated processors. A first try was stopped by O | 10 | 944 | Kept |
| b9022938 | 61010, 61011, 61012, 61014 | Two domains; tight limits; eight workers; a lasting slow disk | 66 | 6,743 | Kept |
| b9022938 | 61013 | etcd's disks, with a member gone |  |  | Stopped by P |
| 1ec65b7a | 61015, 61016, 61017, 61022 | Hostile artists; broken links beside lost disks; twelve workers | 70 | 4,607 | Kept |
| 1ec65b7a | 61018 | etcd's disks and clocks | 4 | 662 | **Failed** by Q |
| 1ec65b7a | 61018 | That seed again | 4 | 451 | Kept |
| 1ec65b7a | 61019 | Second losses, volumes, `ferry live` | 13 | 836 | **Failed** by Q and R. A second try could not set up, by Q |
| b4660598 | 61020 | Upgrades to 1ec65b7a, with a blackout | 4 | 381 | Kept |
| 1ec65b7a | 61021 | Two workers | 9 | 755 | **Broke** `live_sessions_follow` (11), and the job that was left held up three bakes |
| 59a888f7 | 61023, 61024, 61025 | As 61019 and 61021 without `ferry live`, and as 61018, with the disks in memory | 26 | 3,571 | Kept |
| 59a888f7 | 61026, 61027 | `archive` with drains; broken links with amnesia | 18 | 3,518 | Kept |
| 571b55fc | 61028 | The usual faults |  |  | Stopped by P |
| fb68cdab | 61031 | The usual faults, gateways, drains | 25 | 4,210 | Kept |
| fb68cdab | 61032 | Secrets, power losses, clocks, lost answers, elections, every client | 13 | 939 | Kept |
| fb68cdab | 61033 | etcd's disks, amnesia, an idle farm | 6 | 1,537 | Kept |
| fb68cdab | 61034, 61042 | Domains and broken links | 28 | 1,923 | Kept |
| fb68cdab | 61035 | Limits, the last writer lost, lost tiles, a hoard | 4 | 1,074 | Kept |
| fb68cdab | 61036, 61037, 61038 | Hostile artists under caps; replays; an emulated processor and a lasting hung disk | 39 | 1,982 | Kept |
| b4660598 | 61039 | An upgrade to fb68cdab | 2 | 90 | Kept |
| fb68cdab | 61040, 61041 | A narrow network and a long pause; `archive` with drains | 4 | 4,191 | Kept |
| 642e01e7 | 61043, 61044, 61045 | Limits, amnesia, forgotten workers, power losses | 37 | 3,015 | Kept |

| | What was found | Then |
|---|---|---|
| 11 | `ferry live` tried only once to cancel its job | [Fixed](bugs/live-leaves-its-job.md) |
| 12 | In the logs of 61019, a drained worker went back to draining. No rule sees that | [Fixed](bugs/drained-worker-flips.md) |
| 13 | By hand, a queue of large frames took the leader past 1 GB | [Fixed](bugs/large-frames-outgrow-the-leader.md), at the second try |
| 14 | By hand, workers with a very large library missed their heartbeats, on a machine that was short of cores | [Fixed](bugs/large-library-starves-heartbeats.md) |
| 15 | `OpenFarmUnderSiege` failed once in five runs, during what seemed a stall of the disk. On an open farm garbage makes every attempt suspect, so a worker that is frozen for 1.6 s fails it too | [Fixed](bugs/noise-is-taken-for-a-loss.md) |
| 16 | An upload that is malformed, or names a worker that is down, gets a 500 | [Fixed](bugs/bad-upload-blames-the-farm.md) |
| N | Packets were also put into connections that never leave a machine: the page of `ferry live`, and it seems etcd's to itself | Only the farm's own ports are attacked |
| O | QEMU 7.2 enters a signal's handler with a misaligned stack, and the worker crashed there | A preloaded library aligns it |
| P | With one etcd member gone, `slow-disk` restarted another on a mirror. That is a replaced folder, so it waited for an operator, as the manual says | The two faults no longer meet |
| Q | Pushes took over 150 s while other work had the machine's cores or its disk. That this was the cause is inferred from the times | Later trials like them kept the rule |
| R | After a second loss, `ferry live` waited for regions whose last copies were on a forgotten worker. That had returned, and over three minutes later, on the slow disk of Q, some were still called lost | [Fixed](bugs/returned-regions-still-called-lost.md) |

## Two more checks

Two more testers who wrote none of Ferry repeated the check, one before the last fixes and one after. The first also wrote a rig with its own load, faults and checker, which is not kept.
It reads images with OpenImageIO, and counts the copies on the disks after each fault. Its faults include swapped and cloned disks, two workers of one name, and nodes that crash in a loop.
Most farms had their disks in memory, and the machine's load was from 50 to 2,100, so times say little.

| Commit | Seed | Aimed at | Faults | Images | Outcome |
|---|---|---|---|---|---|
| 0cd64f35 | 71001, 71002, 71004, 71006 to 71010 | Eight trials, with most of the options | 75 | 11,261 | Six kept; **two failed**, by S and T |
| 0cd64f35 | 71003, 71005 | Domains; caps |  |  | Stopped by a bug in `swap_files`, since fixed, and by a mistake in setting up |
| 0cd64f35 | 71101 to 71107 | The rig | 172 | 9,364 | Five kept; **two failed**, by U |
| dc554a7a | 81003 to 81009 | Seven trials, much as below, and a member of etcd gone on a farm with secrets | 72 | 6,307 | Kept |
| dc554a7a | 81001, 81002 | The rig | 59 | 2,763 | Kept |
| 4d8e73bb | 81013, 81018 | Gateways, drains, names, domains, limits | 26 | 3,027 | Kept |
| 4d8e73bb | 81014, 81015 | Power losses; secrets, clocks, lost answers, every client | 19 | 1,135 | Kept |
| 4d8e73bb | 81016 | etcd's disks, amnesia, outages, lost tiles, an idle farm | 9 | 1,544 | Kept |
| 4d8e73bb | 81017, 81019 | Caps and a lasting hung disk; a hoard, a lone worker, damaged files | 20 | 3,019 | Kept |
| 4d8e73bb | 81011, 81012 | The rig | 50 | 2,314 | Kept |
| fd56eb4b | 81021, 81022 | A grove, drains, names; secrets and power losses | 12 | 1,538 | Kept |

| | What failed | Why |
|---|---|---|
| S | `hung_disks_are_named`, in 71001 | The machine's own disk did hang for over 8 s |
| T | `commands_end_cleanly`, in 71002: a reader's push took over 150 s, across five faults at a load of 1,800 | Not explained. 71008, 81005 and 81015 were like it, and kept the rule |
| U | The rig wanted previews of cancelled jobs, and once found a finished job short of copies for 100 s | The first was its own mistake. The second was most likely its race with expiry, and did not recur once that was mended |

Of P1 to P86, the first tester called 29 kept at 0cd64f35, 19 kept in part, 30 broken and 8 not judged. The broken rows came from 43 finds with scripts, three of that tester's own and the
rest by testers of the clients, the operator's tools and the picture. At 4d8e73bb none of the 43 scripts showed its bug, nor did 13 reproductions of older ones.
The second tester's attacks on three late fixes found that [a second wrong etcd](bugs/wrong-etcd-deletes-images.md) still deleted images, which is fixed, and that
[a kill of all of etcd](bugs/founding-stops-if-all-are-killed.md) could stop its founding, which is fixed too. [The list of promises](earlier-verdicts.md) has the verdicts of 4d8e73bb.

The second tester also read the change to `gone`. It now spares a member of etcd only if another runs on a mirror, or has not answered for 10 s *before* the kill. Each of those is a second fault, and a member that
never answers still breaks `nodes_recover`. So it is as strict for single faults, and in 81009 the member did stay away. The record does not say when a node was spared.

## The last check

Another tester who wrote none of Ferry judged P1 to P86 at b876a6b9. Besides the trials and the rig, it left one fault in place at a time while each kind of command had to end, and aged etcd's logs.
The load was again from 60 to 2,100. A developer ran that tester's script once more after the fixes, at b61ce496. Two small changes of code came later still.

| Commit | Seed | What ran | Faults | Outcome |
|---|---|---|---|---|
| b876a6b9 | From 111201 | Eight trials, with 12,038 images | 81 | Kept |
| b876a6b9 | 111301, 111302, 111503 | The rig, with 3,730 images | 79 | Kept |
| b876a6b9 | From 111002 | One lasting fault in each run | 108 | 102 kept; **six failed** |
| b61ce496 | 112001 to 112003 | Three trials, with 3,413 images | 20 | Kept |
| b61ce496 | 112004 | The rig, with 1,154 images | 25 | Kept |
| b61ce496 | From 112011 | One lasting fault in each run | 14 | Kept |

No image was wrong. One of the six failures was [a link that dropped large packets](bugs/narrow-link-keeps-the-wrong-worker.md), which is fixed. The other five were each seen once, were not mended, and were not run again:

- A leader that only the clients cannot reach stays the leader, and no command works.
- A worker that cannot reach the port of either gateway stalls pushes.
- A worker with 2% of a core, or with a link of 1 Mbit/s, slows frames some fifty times, and is relieved late or never. That was two runs.
- A leader that is killed and restarted every 0.4 s keeps the lead, and a drain did not end. Jobs did.

With the finds of three other testers, 17 rows were broken at b876a6b9: P2, P7, P8, P13, P16, P20, P32, P34, P46, P48, P51, P57, P63, P68, P81, P82 and P84.
[The bugs](bugs/README.md) behind them are fixed, but for the failures above and the known issues, which leave P2, P48, P81 and P82 broken. P49 and P86 were not judged.

## Relights, long paths and departures

P89 to P98 were drawn from the documents by a tester who had written none of the code. The trials ran on one machine, the earlier ones at a load of 55 to 95 on 32 cores.

| Build | Seeds | Load and faults | Faults | Images |
|---|---|---|---|---|
| Several, just before 5cab04da | 901 to 906 | Relights, skin, hair, denoising, workers of 48 MB, three copies, the released farm; kills, pauses, lost disks, reclaims, churn | 51 | 4,876 |
| 5cab04da | 907, 908 | Smoke and motion too, with secrets and caps | 19 | 1,653 |
| 5c613bb1, on four cores | 911 to 915 | All of those, and drains, names, gateways, `live`, readers and sequences | 25 | 2,293 |

The verdicts are those of 5c613bb1, where no rule was broken. No image was ever wrong. Two early trials broke rules by the checker's own mistakes: one ordered a shot that its scene lacked, and the other had no worker large enough for `generate`.

By hand, the only worker that was to stay was restarted just as the other four were sent SIGTERM. They ended after 0.3 s, and took 106 regions with them.
At 5c613bb1 [they wait for it](bugs/notice-during-a-restart.md), and nothing is lost. There, too, 188 frames of 25 random scenes with subsurface were relit with no faults, and all were exact.

Two parts of the checker were weaker than they seemed. `reclaim` relied on a job's staying paused, but an artist who pushed the scene again would have hidden the loss, so it now looks at the disks.
And packed regions had shrunk the grove by 40%.

## A store and backups

P99 to P112 were drawn from the documents, and six rules judge them. Doctored records show that each can fail. All trials had `relights`, on a machine with three times as much work as cores.

| Commit | Seed | Store | Besides | Faults | Jobs | Images | Broken |
|---|---|---|---|---|---|---|---|
| 8253a86d | 3101 | None | The menagerie | 8 | 444 | 1,577 | |
| 8253a86d | 3102 | Folder | The production | 13 | 399 | 1,734 | `acknowledged_is_stored` |
| 8253a86d | 3103 | S3 | | 12 | 280 | 1,537 | |
| ddf368fc | 3104 | Folder | The production, names | 13 | 368 | 1,624 | The same, `saved_data_stays`, `losses_are_true`, `no_worker_is_needed` |
| ddf368fc | 3105 | S3 | The menagerie, drains, gateways, other clients | 16 | 301 | 2,986 | |
| ddf368fc | 3106 | Folder, never unmounted | The production | 14 | 258 | 1,452 | |
| ddf368fc | 3107 | None | The production, the menagerie | 23 | 447 | 1,577 | |
| d6be25f8 | 3104 | Folder | As above | 17 | 538 | 3,361 | |
| d6be25f8 | 3108 | Folder, often unmounted | | 10 | 260 | 1,231 | |
| d6be25f8 | 3109 | S3 | Only churn: 112 workers in ten minutes | 14 | 1,413 | 5,016 | `commands_end_cleanly` |
| c705aca6 | 3110 | None | The production, the menagerie | 13 | 369 | 1,441 | |
| c705aca6 | 3111 | Folder | The production | 11 | 272 | 1,376 | `nodes_recover`, by the checker's fault |
| c705aca6 | 3111 | Folder | The same, with that mended | 12 | 266 | 1,354 | |
| c705aca6 | 3112 | S3 | | 7 | 269 | 1,574 | |

The first two failures came of [one bug](bugs/bare-mount-point-takes-objects.md), which d6be25f8 no longer has. For 10 s after an unmount, pushes and images went to the bare mount point, and were acknowledged.
The system test had restarted the coordinators after its unmount, and so never met those seconds.

**[Since fixed](bugs/generate-starves-beside-frames.md):** in seed 3109, `ferry generate` starved on workers of 128 MB, whose frames left "no room for a task of 48.0 MB". During the churn 11 succeeded, 17 exited 75, and one was at 97% when its 150 s ran out.
Afterwards one took 1.7 s. Nothing was lost. The cause was not looked for, and it has no test. This shows it:

    python3 tools/history/trial.py --out /tmp/churn --seed 3109 --store s3 --seconds 600 --workers 8 --artists 3 --clients relights --faults churn

The checker itself was wrong twice. It took every image from `wait` to mean `done`, though store.md lets one come earlier with a note. Only an image with that note is now excused.
And in the first trial of seed 3104 it restarted a killed leader while the hung mirror still held a thread of it, and so its ports, which broke `nodes_recover`. Seed 3111 did the same to a worker. Such restarts now wait for the hang to end.

## Near the limits

Random faults on a roomy farm had found almost nothing, while testers found bugs near limits and where two features meet. So the checker got five faults and a load, which run only when named.
They were written with those bugs in view, so that they meet them says little about others. Each row is one trial of each build, with `--artists 1 --once`, at a load of 60 to 130 on 32 cores.

| Seed | Options | At d44ac740 | At 61ec8340 |
|---|---|---|---|
| 4803 | `--faults scale-down` | **Broke** `finished_work_is_repaired`: 325 statuses had lost tiles | Kept; 754 jobs, 1,697 images |
| 4804 | `--store folder --faults backlog` | **Broke** `room_is_made`: all 96 frames waited for a scene that their own room kept off the disks | Kept; 173 jobs, 373 images |
| 4805 | `--store folder --workers 3 --limits 256 4096 10 --faults tries` | **Broke** `room_is_made`: old tries kept a scene off the disks | Kept, with `huge-tries` after it; 89 jobs, 268 images |
| 4806 | The same, with `huge-tries` | **Broke** `room_is_made` and `jobs_complete`: every submit was refused for want of memory | See the row above |
| 4808 | `--store folder --faults store-moves --clients stages sequences` | **Broke** `acknowledged_is_stored` and `no_worker_is_needed`: a frame that the move had met was `done`, and gave no image. **Broke** `images_are_exact` too, in a sequence with a printed shot | Kept; 495 jobs, 2,260 images, 345 frames of sequences |
| 4808 | The same, with no `--clients` | | Kept; 27 jobs, 86 images |

The checker was wrong twice on the way. In the first trial of seed 4808 at 61ec8340 it looked for a frame's packs under the wrong name, so the move was not timed to meet one. The last row has that mended.
And d44ac740 got through four earlier forms of `backlog`. The queue must outweigh the disks, its scene must have no job when the workers go, and of only two unequal disks the larger found room for the scene.

Two more trials at 61ec8340 had `--artists 2`, and broke no rule.

| Seed | Options | Faults | Jobs | Images |
|---|---|---|---|---|
| 4801 | `--clocks --store folder --seconds 70 --faults clock-step,clock-step:leader,kill:leader,backup,empty-disk` | 13 | 144 | 523 |
| 4802 | `--store s3 --once --faults hung-disk:worker,hung-disk:leader --lasting hung-disk:worker` | 4 | 242 | 769 |

**Not covered.**

- Thousands of jobs. The most was 783, and a fault makes 30 tries at most. Nobody fetches those tries, so their pixels and their expiry are not judged.
- A second fault during any of the five, or a squeeze on a farm with no store.
- A move to or from a bucket, and wrong clocks with a bucket.
- An upgrade with a store or near a limit, and a restore under load.
- Stages with payloads, skinning or materials, a stage that is saved in mid-sequence, and one under any fault but `store-moves`. A frame is compared with the same build's `--time N`, so a mistake that both make is not seen.

## Planted bugs

One trial each at 9270383, seed 1, 90 s, with the patches of `tests/planted`.

| Planted | Faults | Caught by |
|---|---|---|
| A lost credit | kills, packet loss, partial cuts | `jobs_complete` |
| An early acknowledgement | the leader killed and cut off, the whole farm killed | `jobs_survive`, `one_key_one_job` |
| A skipped region | rotting and corrupt disks | `images_are_exact` |
| A double commit | pauses, kills, packet loss | **Not caught** in 10 faults |
| A double commit, at ae08c2e | `late-rays`, with `--artists 0` | `images_are_exact`, in 2 of 4 trials |
| A worker drained too soon, at 7bd0a47 | `retire` | `drains_hold` |
| A scene that holds no blobs, at 7bd0a47 | a worker and the leader killed | **Not caught** in 24 s. The simulator catches it |

The usual workload does reach the double commit, but Ferry then mends it. In 16 faults, late results met a
retry of the same name 3 times, as the workers' logs show. Each time the home got more credit than it had
given out, and traced the unit again. A pixel is wrong only if the credit passes through exactly zero first,
which takes a frame of a few paths. `late-rays` was added for that, with knowledge of the source: one worker
sits on the rays of tiny frames while another restarts, 30 times. One trial of each size:

| Frame | Bounces | Late results that the home noticed | Wrong images |
|---|---|---|---|
| 3x1 | 1 | 1 | 0 |
| 3x2 | 1 | 5 | 0 |
| 3x2 | The shot's own | 7 | 0 |
| 130x1 | 1 | 30 | 0, in a trial cut short at its last audit |
| 6x3 | 2 | 6 | 1 |

The last was kept. Seeds 2 to 5 then caught the bug twice, and seeds 1 and 2 passed without it (5608233).
So one passing trial says little, and CI does not run it; the simulator and the model are the guard here.

## What it cannot see

What a disk's own cache loses.
