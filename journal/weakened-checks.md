# Checks that were weakened after a failing run

**Topic:** Testing. **Question:** What did the tests that were weakened after a failure hide? **Answer:** Each was judged again, and put back or replaced where it was weaker. **Key number:** Three bugs, of which two are fixed

**Finding:** Of 19 weakened checks up to d44ac740, one hid a bug that was still there. Of the later ones, two did. **Date:** 2027-01-09. **Status:** current.

Each was judged by a reader who had not weakened it. Unless a row says otherwise, the former test was run on 668e1aaf.

## Up to d44ac740

| | Check | The former test | Verdict, and what stands now |
|---|---|---|---|
| 1 | Five faults listed in the README, with no test (d44ac740) | There was none | Four now have files in [bugs/](bugs/README.md), with tests. The thousand workers of 96 MB need the whole machine, and were not run again |
| 2 | The promise of a failing store (777bfb5f) | `StoreOutage` passes | The first wording is back. It adds that workers which came after the push [have only some pages](riding-out-the-store.md), so for them it is still weaker |
| 3 | The promise of notice (0ee27412) | `Departures` passes | It is back, and has lost its other exceptions too |
| 4 | Four lasting faults (f6159b94) | `LastingFault` passes. So do real farms with a leader that no client reaches, one that keeps restarting, and a worker with no gateway | [Mended since](giving-way.md). The slow worker and link were run only in the simulator |
| 5 | The simulator's seeds (952455ab) | Seed 1235 and `--store --seed 34` pass | No limit had changed. [The bug](bugs/tiny-workers-outlast-the-simulator.md) stays open, since its last cause has no fix |
| 6 | `kAwaitedStore` among mixed faults (c09df5d4) | Keeps every promise, but none of its 20 seeds has such a frame | It relied on luck, and its replacement had only three faults. A new test runs all the faults until two seeds have had such a frame, and each seed must keep the promises |
| 7 | Seeds of relights (ad53e4fe) | Passes | Put back: 16 and 3 |
| 8 | Seed 93005007 (88319e45) | Keeps every promise, but reaches no quarantine | Put back, without that demand, which `LastCopies` makes for both ends of the link |
| 9 | `Stalls`, a worker that was cut off (25a4ed9f) | Passes. Other draws take up to 8 s with no cut | The frame must now also end within 2 s of its time on the mended farm, which is under the former 5 s. The cut takes whichever worker calls first, since with a quarter of the seeds the first never did |
| 10 | Full disks serve the store's pages (8996eed4) | Passes, with 20 seeds of 20 | Put back, beside the fixed shot (`FullDisks`) |
| 11 | A push is refused in 20 s (cbd0bd1a) | Fails | The same commit made a push ride out 30 s of a store's trouble, on purpose. The client must now be told the cause within the former 20 s, and be refused within 35 |
| 12 | `LostShots` (ebd04aa7) | Fails | The same commit gave a lost sky 45 s to turn up, and not 20, as the manual says. To fail an accepted job sooner would be no fix. The tests now hold that time from both sides, with no more slack than at first |
| 13 | `test_networks_under_faults` (12d196a6) | Passes | Put back at full size. Its workers keep 48 MB, the least that Ferry takes, for the former 32 |
| 14 | `BatchRouter.NorDoTheirFirstPasses` | Fails, with 1,638 messages for 500 | A rate of 1,600 was [chosen on real machines](page-proxies.md). The limit is now 1,700, and not 2,000. Later passes keep 500 |
| 15 | A streak at 64 samples (e0cc7b7e) | Fails, by 0.039 for 0.03 | The limit was under three deviations of the noise, in each of many columns. A new test at 64 samples holds 60 rows to a bias of 0.01 and an RMS of 0.017. They have 0.005 and 0.015, where independent samples would have an RMS of 0.055 |
| 16 | The history checker's excuses | See below | Two are narrower, and three stay |
| 17 | `test_relighting`'s seeds (ad53e4fe) | Passes | Put back |
| 18 | `SpeedsTest` (4b92a5c9) | Fails twice | The tolerance hid [a bug](bugs/weight-keeps-a-mixed-measurement.md), which is fixed, and is a tenth again. A speed of 0.3 has been a straggler's since c5ee800d, and has its own test |
| 19 | A fifth of the bricks (f6e95f60) | Fails, with 21,378 for 19,660 | No aligned cubes can do better: the box's faces take 13,314 and its inside 8,064. That sum is now the limit, and not 24,576 |

**The unexplained start of row 9** came again in one of 40 start times. The simulated artist picks a coordinator at random after each refusal, and drew a standby for 2 s on end. A real client is sent to the leader.

**The history checker's five** were judged by reading, and by its trial with a store.

| Excuse | Verdict |
|---|---|
| An image with the store's note may come before its job is done | The manual says so, and its bits and counts are still checked. It now holds only on a farm with a store |
| A `--detach` submit may fail in an outage | Taken out. The trial's repeat now has the patience of its first submit, and passed three times |
| No node restarts while a hung mirror holds it | The kernel keeps a killed process's ports then. `StoreOutage.OneThatHangsStopsNoRefinementEither` restarts the coordinators beside a hung store |
| It cannot judge an upgrade that restarts jobs | It raises a false alarm there, and excuses nothing. `test_released_farm` checks those jobs |
| A returning copy has 30 s | It hid [a bug](bugs/returned-regions-still-called-lost.md) that has been fixed. A busy machine could miss a shorter time, so the simulator holds it to 5 s |

## Since d44ac740

| Check | Verdict, and what stands now |
|---|---|
| `--cramped` gave repairs 780 s and more, for 180 | It hid [a bug](bugs/cramped-farm-leaves-regions-on-one-copy.md), which is fixed. Repairs have 180 s again, and so has each job of the last squeeze |
| `--cramped` lets an idle farm refuse a frame for ten minutes more | Sound. The manual gives absent workers that time, and a refusal breaks no promise |
| The history checker lets a superseded job with all its samples go on | The promise says so, but only a store keeps such a job unfinished. The excuse now needs a store, and has a test |
| The simulator's limit on the queue leaves out jobs that await the store | Sound, by reading. The manual says so, the limit on all jobs still binds them, and one that returns counts against the next |
| `WorkUnderWay` dropped long paths | The former test fails. It is back, marked as [an open bug](bugs/stops-outrun-long-paths.md) |
| The tests of backups ask `without_pause` | So does `ferry backup`. Without it one test fails, since a program that polls is given 90 s. That case had lost its test, and has one again |
| `test_farm_scenes` collects a removed scene only after `--unused` | Sound, by reading: workers with another etcd's data delete nothing. It now demands that every stray stays, and another test has the plain removal |
| `test_web_page` and `test_released_farm` remove a scene by its id | Sound, by reading. They had relied on [a bug](bugs/removal-takes-a-files-image.md) |
| `damaged_blob_test` read only the blobs of 289be607 | With d44ac740's it fails, since a blob that is cut before an optional section is whole. It now reads both releases, and those formats may pass only at the end of a section |
| Tiny relights must reuse hits on one worker, and not on four | Sound. On a busy machine 9 of 30 reused nothing on four workers, and none of 30 on one. Four still must give the right bits. Reuse among several is held by `test_relighting`, over many frames, and by the simulator |
| The hoarder expects no refusal with a store | Sound: the shots must leave the disks instead. `--store --hoarder` passed 40 seeds, and CI now runs that mode |

The other tests that lost lines follow a rename or a fix, and demand as much as before.

## A second reading of the replacements

An independent tester, who wrote none of them, compared each with its former text. Those of rows 9 to 12, `WorkUnderWay`, the polled backup and `damaged_blob_test` were also run. None was run against a planted fault.

**As strict, or stricter:** rows 6, 8, 10, 11, 12 and 16, given the times that the manual now states; `--cramped`'s 180 s; the superseded job; the polled backup; `WorkUnderWay`; `test_farm_scenes`; the removals by id; and the hoarder.
So are the tests of layers, cut-outs, a nearly full disk, stored oddities and the skewed leader, which lost their marks. The two other limits of the simulator were not read.

| Check | Less strict, in that |
|---|---|
| 9 | No test holds the 5 s. The frame that it is compared with also follows the cut, so a slowness that lasted would pass. The 2 s between advances still catches the backoff that it is for |
| 13, 14, 19 | Their limits are looser than at first, for the reasons given. The tester agrees with those |
| 15 | It is tighter for one card that goes there and back. The other ways of moving are still tried only at 128 samples |
| 18 | The fall to 0.35 now starts from 1, and not from 0.5. The first test's fall from 0.5 to 0.3 is held, but no test reads the weight after a recovery from 0.3 |
| `damaged_blob_test` | It does not open a blob of those two formats that is cut at any section's end. Ferry refuses 46 of the 48 such cuts that were tried, among them all before an index's required sections, and no test would notice if it stopped |
| Tiny relights | Edits of emitters and of filters are no longer shown to reuse hits among several workers |
| The fuzzers' workers have 2 MB, for 512 KB | No assertion changed, but lies may now meet full queues and evictions less often. That was not measured |

By reading, `ProbeShots.UseEveryValueOfEachChoice` is stricter: it finds its four former choices, and any other. The wire fuzzer's 30 s, for 4, weakens nothing, since a run with lies never had to finish its frame.

## What came of that reading

A third reader, who had written none of them, ran each of these. What was changed here has had no other reader.

| Check | Now |
|---|---|
| 9 | The 5 s are back, from the submit, beside the two newer demands. The former drew its frame from the timeline, and two of ten such frames took over 5 s. So the frame is now fixed, and of middling size. It takes 1.7 to 2.8 s over ten start times, and 6.4 s with the backoff planted again |
| 15 | Every way of moving is back at 64 samples and the former limit, but for two streaks, which miss it by noise: 0.039 and 0.031, for 0.03. They keep 128 samples, and at 64 must have an RMS under 0.017 and no bias over 0.01, in ten seeds |
| 18 | The former speeds are back in their order, to a tenth, with the recovery from 0.3. That is read 8 s after the straggler's relief ends, since it has no work until then |
| `damaged_blob_test` | A new test makes every cut at a section's end, in all of d44ac740's indexes and regions. Exactly 8 and 618 may open, as they do today. The former's demand that none opens is wrong for formats with optional sections |
| Tiny relights | On four workers each edit must reuse hits with one of up to 30 seeds, and every frame must be exact. The former demanded it of one seed, which is up to the scheduler. One worker must still reuse every time |

Rows 13, 14 and 19, and the fuzzers' memory, stay as they were. No check showed a bug.

## Three later changes

| Check | Verdict |
|---|---|
| `LastingFault.AWorkerWhoseLinkCrawls` took a relative limit, for 10 s | Less strict in kind: it repeated a frame whose pages and hits the workers had, and its limit could reach 47 s. The former did depend on its draw: ten frames took 2.9 to 9.6 s, and two that were tried again with the link mended took as long. The 10 s are back, for a new frame that is fixed. That takes 2.9 to 4.3 s over ten start times, and fails if the worker is not left out |
| The history checker lets a `done` job be unstored during a move | Sound, by reading. The manual says that nothing is `stored` until it has been found in the new place. `moves_complete` ends the excuse after 120 s, and all workers are then destroyed and every image is checked |
| It lets a job expire after a squeeze has begun | Sound, by reading. The job must still have had `keep-images` and its stated time, which is the promise. As with a hoard, the excuse does not end with the squeeze, so it would miss a later expiry that was allowed in time but needless |
| `Browser.double_click` states its count | As strict, by reading. Chromium still finds the element under the point, and makes both clicks and the `dblclick` itself. The driver's own was no double click on a slow browser. The final's button ignores a second click by that count, so its test would pass without `isSendingFinal` |

## A frame that could not cross its links

`LastingFault.NobodyCrawlsOnANetworkThatIsSlowForAll` drew its frame from the timeline, so a change to any role drew another. At 8d35464f it drew one that did not finish in the test's 390 s. The test was wrong, and its frame is now fixed. Its limits, its links and its assertions are as they were.

| Frame | Rays sent | On the roles of 1e0a95e1 | On those of 8d35464f |
|---|---|---|---|
| Drawn at 1e0a95e1: 8 samples | 10.4 MB | 203 s | 186 s |
| Drawn at 8d35464f: 36 samples | 47.4 MB | 836 s | 891 s |
| The fixed one: 8 samples | 13.7 MB | 235 to 251 s, over 3 start times | 223 to 254 s, over 12 |

- **It cannot fit.** Four lines of 30 KiB/s carry 47.9 MB in 390 s. On fast links the second frame sends 47.2 MB of rays and 1.6 MB of results, before the scene, the tiles and the tests of links.
- **It was not stuck.** The busiest line had 887 s of traffic in those 891 s. It finished 104,256 paths, which is the frame's count, and started 218 again. Its progress did stand still for up to two minutes, on both builds.
- **The draw decided.** Of 30 other frames, 5 took over 390 s. One of those also had a worker listed as slow, on both builds: `StallWatch` relieved it while it waited for texture pages. `LinkGauge` did not say that it crawled.
- **It is as strict.** The fixed frame is heavier than the last that passed. Both show a `LinkGauge` that never acquits, and one that condemns after one slow test. Neither shows one that only ignores how long the other worker took.

## A second reader's verdicts

A second reader, a model that had written none of them, compared each with its former text.

| Check | Was the former wrong? | Is the new one as strict? |
|---|---|---|
| 9 and `AWorkerWhoseLinkCrawls` | Yes: some of the frames that they drew miss the limit on a sound farm | Yes. Each has its first limit, for one frame of middling size |
| 15 | For two streaks, whose noise reaches the limit | The rest are as at first. Those two are not held to 0.03 in each column at 64 samples, but their bias is held to a third of that |
| 18 | Only in expecting a recovery while a straggler has no work | Yes. It also names the stragglers |
| `damaged_blob_test` | Yes: a blob is whole without its optional sections | Yes, for required sections. It counts the cuts that open, and does not say which they are |
| Tiny relights | Yes: one seed's reuse is up to the scheduler | Yes for the bits. Several workers that reused hits only one time in ten would mostly pass |
| `GlassIsASheetUnlessItHasAVolume` | Yes. In `KHR_materials_volume` only transmitted light is absorbed, and this material is a metal | Yes: three exact colours, for one |
| `PointersAnimateNodesMaterialsCamerasAndLights` | Yes. Blender's `sampled/data/keyframes.py` multiplies a lamp's watts by 683, with no 4π, and leaves a sun's, unlike its `lights.py` | Stricter: it adds a sun, and another exporter |
| `AJobThatCannotBeDevelopedSaysWhyAndKeepsItsTiles` | It became so, since format 2 is now read | Yes. It takes the first format that is not, and asserts the same |

**Chance.** Of the first five rows, only the tiny relights depend on the machine's load. They passed 12 times of 12 at a load over 100. At the measured rate, 30 misses in a row are out of reach.

**Seed 454000034 of `--restores`** failed by the check's fault. In a replay, the operator gave up 4 s after the leader had dropped an abandoned backup, which it had just finished deleting.
`ferry backup` waits for 30 s, and the check may draw as little as 8 s. Later changes have moved the seed, which now passes. Another seed can still raise that false alarm.

**The new tests since 1e0a95e1** all assert something. `FramesOption` guards the result of a faster parser, and passes on the slower one, as its bug's file says.
`FileVersions.SoDoesANewFileThatMayHideOneThatWasRead` gave the file system's clock 10 ms, and that clock was seen 11 ms behind. It never failed, but now waits for the clock itself.

## Since 0.2.0

A reader who had written none of them compared every older test and checker that changed after 98a71f27 with its former text, up to 41faba15. No former test was run, unless a row says so.

| Check | Was the former wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's [streams](streams-of-chance.md) | It depended on luck | Yes. Every chance, range and limit is as it was. The client now follows a standby's hint, and still turns to a random coordinator when it has none |
| Fixed frames in scripted tests | No, but each change to a role drew them anew | As strict for one frame of middling cost. They no longer meet a narrow view, fog or mattes by chance, which is left to the seeds |
| The flood's seed 2 | It had to fail, and so depended on luck | Stricter. Seed 2 must now keep every promise, and a script shows the open bug with the same bound |
| Known bugs over eight timings | One run could call a bug gone | Yes, with the same bounds. Their other assertions hold in each timing that is played |
| `kLossInARewind` for `kShortOfCopies` | It needed a poll to catch a brief state | Yes for the promises, which are checked on the same 32 seeds. It now proves the fault and not its effect. Four other tests still demand `kShortOfCopies` |
| `APushIsRefusedWhileItIsFull` | Yes. Its former check, put back, failed 19 of 40 timings, each time on a standby's answer | **It was weaker:** one right answer at any time passed. The leader's answer at 20 s must now give the cause again, which held in 40 of 40 timings |
| Callers of `await_progress` | They relied on the kernel's speed | Yes. `lasting` only adds samples, and the job must still be running at the fault |
| `ReleasedFarm`'s cancel by an old number | Yes, on a faster kernel | Slightly weaker, since the job is now paused. `test_upgrade.py` cancels a running job by an old number |
| The three tests of [going back](going-back.md) | Their feature is gone | Each asserted only what an earlier release would find. That such a release refuses the farm was tried by hand, and no test runs one |
| `SolidsOfARay` | The stack has changed | **It was weaker** in two ways, which are mended: it took its limit from the code, and never left a solid from an empty stack. With one absorbing material the limit has fallen from 22 to 17, as [the design](nested-glass.md) has. It has risen from 14, 6 and 4 with more |
| `test_more_solids_than_a_ray_can_remember` | It became so, since like solids in a row count as one | Yes, with two materials |
| `Mattes`, at the end of a round | No | Yes. The half that it lost is in `FilmParts.ForgetOnlyAtTheEndOfARound` |
| The probe's exemptions | No | Yes. `up_axis` and `keeps_intensity` never reach a job, and no texture can drive `glass_priority` |
| USD controls and a pass that had to be refused | They became so, since those are now read or harmless | Yes. Each control gave way to another that is refused, and the pass must leave every bit |
| Surfaces with both models' inputs | They became so | Yes. The expected pictures are the same |
| Three tests that were known bugs: two of lagging copies, and an EXR's alpha | No | Stricter |

The other changes are renames, new signatures and added cases. `spec/` changed in a comment, and `bench/guards` did not change.

**Chance.** 79 scripted tests, among them `Store`, `Stalls`, `StoreOutage`, `SmallStore`, `WorkUnderWay` and the floods, passed with `FERRY_SIMULATOR_TIMING` at 101, 102 and 103.

## From 20354d84 to 386401b2

Another reader who had written none of them compared these changes with their former text. No former test was run.

| Check | Was the former wrong? | Is the new one as strict? |
|---|---|---|
| Seed 1229 of `MixedFaults` must run out of time | No. It showed [a real bug](bugs/crowded-tiny-farm-crawls.md) | **No.** Its seed, load and limit are the same, but that seed's jobs need no longer end. The run stops at the limit, so its repairs and its leftovers are not checked either, and any slowness at all passes. The other 319 seeds are as they were. The mark is honest, and must go with the bug |
| The mark on `BusyDisks` | The bug was closed by luck, and its test then failed | It is the mark that 20354d84 had, with the same frame, faults and limit. It is **weaker** than the eight passing timings that stood in between: it stops at the first timing that fails, and has no upper bound on the waste. The new test without kills guards the part that was fixed, in one timing |
| `CachedFarm`'s camera | It became so, since the former view no longer gets a cache | Yes. The faults and limits are the same, and all three tests still assert that paths end in the cache and that the farm's cache is the reference's |
| The keys of `test_relighting` | It became so, since it must change every key of the schema | Every assertion is the same. It covers a little less of plain frames: once a seed has turned the cache on, its later edits are of cached frames, without the layer `caustics` |
| Tests of the pilot's forecast | Their feature is gone | Yes. One was deleted with its code. Two now assert the opposite, that a busy farm buys nothing for its heat, at a far higher heat. `IgnoresHeatThatMakesNoSense` was rightly moved to an idle farm, where heat still acts |
| The sightings of speculation and of a deadline | They required waste where no fault called for it | Yes. Speculation is now required beside a straggler, and a deadline in `WorkUnderWay` |
| `HostedJobs` waits for its twin | It relied on a job's number | Slightly weaker. The fault meets a running job, which need no longer have made progress |

## From 386401b2 to the end of 2027-01-10

The same reader compared these as their authors handed them over.

| Check | Was the former wrong? | Is the new one as strict? |
|---|---|---|
| The marks on `BusyDisks`, `WalksBetweenStops` and two tests of the light cache are gone | No | Stricter. The limits are the same, and the two simulated tests must hold in eight timings |
| `IsCountedByExplainIfAPauseDiscardsIt` runs another job in the pause | It became so, since a lone pause discards nothing | Yes, and a new test holds a lone pause to no waste at all |
| An idle farm's copies displace nothing | It became so, since they now displace colder ones | Yes. The new test bounds the room, and names the replicas that must stay |
| The guard `lights.moved.cast_percent` is a mean of seeds | Yes. By its author's figures it failed five of sixteen seeds with no change | **Slightly weaker** at daa90d12, whose limit for four seeds is 52.9, where one seed's was 51.8. It catches a large rise more surely, and a small one less often. It is now the mean of sixteen seeds, as the checker asked, with a limit of 51.4 |
| `BatchRouter.HurriesAgain…` allows 100 ms for 50 | It became so, since a hurried link now sends half as often | It follows that constant, and still tells a hurry from a busy link's 158 ms. `NorDoTheirFirstPasses` is stricter |
| `HomeTest.LeavesMostOfASmallJob…` first returns some credit | It became so, since a job's window now starts small | Yes, with the same limit once the window has grown |
| The guard `traced.market.bytes_a_hop` rose from 56 to 63 | No | **Weaker** by itself. The record of hops fell by 13%, so the two together allow fewer bytes for a path |
| The probe exempts the keys of `exr` | It became so | Yes. None of them changes a sample |
| `diff` refuses two parts | It became so, since it now reads parts | Yes. It must refuse parts with different windows |
| The fuzzers' request to denoise, `Drainer`'s live workers, and `test_relighting`'s key `exr` | No | Yes. They follow new fields and signatures |

## After 0452dc73

A tester who had written none of the code judged the first four, and wrote the last.

| Check | Was the former wrong? | Is the new one as strict? |
|---|---|---|
| The mark on seed 1229 is gone | No | Stricter. The seed ends in time in eight timings, though [it still crawls](bugs/crowded-tiny-farm-crawls.md) |
| `lights.moved.cast_percent` is the mean of sixteen seeds | Yes | Its limit of 51.4 is below both earlier ones. It counted 50.411, which is its record |
| The request to denoise in `HttpServer.EveryRequestAndItsAnswerSurviveTheTrip` | It became so, since the field `exposure` is gone | Yes. The field in its place is also set, and must also survive the trip |
| A request key is taken again with another name of the source file | No test was changed | Every other difference is still refused |
| `SocketBuffers.StalledPeersTakeOnlySoMuch…` once missed its lower bound of 1 MB by 2 KB | Yes. A new link gives the kernel only a few packets, so its peers held from 1.2 to 2.1 MB, by timing. It never reached the budget, and **passed with the bound taken out** | Stricter. Its peers read 96 KB before they stall, so they fill the budget of 4 MB, which is now the lower bound. Twelve runs, four at a time on one core, held 5.5 to 6.5 MB. With the bound taken out it fails at 12.6 MB. `NorDoPeersThatNeverRead` keeps the former case and its upper bound, and its lower bound is only that something was queued |
