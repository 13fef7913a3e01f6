# A random stream for each source of chance

**Topic:** Testing. **Question:** How can a role change without failing simulated tests by luck? **Answer:** Each source of chance has a stream of its own, and scripted tests order fixed frames. **Key number:** 0 of 756 reshuffled runs fail, for 4 of 530

**Decision:** the story of a simulation (machines, frames, faults) is drawn apart from its timing (delays, lost packets, the roles' own numbers).
**Date:** 2027-01-10. **Status:** in use.

## The problem

The simulator had one random stream, so one more message changed the frame and the faults that a test drew. A review made one to five extra draws at the start of 106 scripted tests.
In four of its five runs a test failed, and a different one each time. The test of the flood's seed 2 failed all five times, by saying that its known bug was gone.

## The options

| Question | Chosen | Instead of |
|---|---|---|
| How a source gets its stream | From the seed, a name, and the number of earlier streams of that name. Each life of a process, each connection and each strike of the nemesis has its own | One stream for each kind of source, in which a restart or an extra strike would still shift all that follows |
| The frames of scripted tests | `fixed_shot`, of 12 samples and 3 bounces, which is about the mean of the drawn frames | `draw_shot` with a fixed seed, whose frames change whenever a feature joins it |
| The machines | The same draws as before, so that every seed keeps its farm | A stream for each machine, which gave the scripted tests other numbers of threads |
| A test of a known bug | It tries up to eight timings, and says that the bug is gone only if none shows it | One run, which flips by luck |

Separate streams cannot keep a run the same: one more message still delays others, and the run then takes another course through the same story.
So a test must hold under any timing. `FERRY_SIMULATOR_TIMING=N` gives every timing stream other numbers, which is at least as great a change as any extra draw or message.

## What other timings showed

No limit was changed.

| Test | Failed | Cause | Remedy |
|---|---|---|---|
| `LeaderWork.ANewLeaderTakesOverQuickly...` | 2 of 8 | [A standby probed a tick late](bugs/standby-probes-a-tick-late.md) | The system |
| `SmallStore.EmptyWorkersDoNotRepeat...` | 12 of 40, and now 0 of 30 | [New workers repeated their first reads](bugs/first-reads-of-the-store-are-repeated.md) | The system |
| `SmallStore.APushGoesAtItsPace` | 8 of 40, and now 0 of 30 | The simulated client chose coordinators at random, and could ask the standby for 2 s. The store's own calls take 54 s of the 55.9 that the test allows, so its margin is still thin | The simulated client follows a standby's hint, as a real one does |
| `Store.APushIsRefusedWhileItIsFull` | 2 of 6 | It read the client's last answer at exactly 20 s, which could be a standby's | The client must be told the cause at some time within those 20 s |
| `Simulation.NoCountFallsIfAWorkerIsLost...` | 1 of 1 | It wanted a poll of the status to catch a region short of copies, which 3 of 30 seeds had done before, and none did now | It wants the event that it is about: a worker that holds blobs is lost as etcd goes back |
| `WorkUnderWay.IsNotAwaitedFromAStraggler` | 1 of 60 with other numbers of threads, and 0 of 40 with its own | The leader never judged the straggler to be slow. A later trace found [three ways in which a straggler still delays a frame](work-under-way.md#where-a-straggler-still-costs-time) | None |
| `Simulation.SharesTheFarmBesideAFlood` | 1 of 4 for seed 3 on other machines, and 0 of 36 on its own | [An open bug](bugs/resting-job-loses-its-share.md), with a frame of subsurface walks | None. The check is as it was, so that bug can still fail a seed |

**Wrong guess.** The frame of the flood's seed 2 had mattes, so we took it to lack room at its keepers. A script with that frame of eight tiles showed no unfairness in eight timings. With one tile and slower turns it does.

## Pinned seeds

Fifteen seeds in `simulation_test.cpp` once showed a bug. Such a seed keeps its farm and its kinds of fault, but any change to a role had always moved its frames and strikes, and this change moved them once more.
They stay as samples of the farms on which those bugs arose. What guards each bug is the unit test or scripted test that its file names.

## Frames that must still be running

Tests of real farms strike in mid-frame, and relied on a frame of 160 x 90 x 128 taking about 7 s of CPU time. `FarmTest.lasting` now times a draft of a thirty-second of the frame, and doubles the samples until the frame would take 2.5 s, or 5 for the tests of membership.
Today that changes no frame, and the drafts take half a second of CPU time. With a tenth of the pixels, which stands in for a kernel that is ten times faster, it chose 512 samples.
Pausing the job before the fault was the other option, but the rays that are under way would then not meet the fault.
A released farm's stored job cannot be resized, so its test now cancels a paused job by its old number. `test_upgrade.py` still cancels a running one in that way.
