# A half-alive machine is made a dead one

**Topic:** The control plane and faults. **Question:** What if a machine is cut from another, or its link or disk is slow? **Answer:** Its workers go into quarantine together, and waits are confirmed by a trial beside another machine. **Key number:** On one host, frames beside each fault take 0.7 to 1.1 times their calm time, where they took 4 to 15 times

**Decision.** A machine gets one verdict and one remedy. **Date:** 2027-01-10. **Status:** in use. It has not yet run on real machines.

## The problem

On 400 real workers a machine that died cost the artists about 2 s. One that was half alive stopped all thirty:

| Fault | Calm | With it |
|---|---|---|
| Two machines cannot reach each other: a final; a draft | 17 s; 1.2 s | 107 s; 56 s |
| Two cannot reach two others: drafts | 3 s | Paused until the cut ended |
| One link of 50 or 100 Mbit/s: drafts; a final | 3 s; 17 s | Up to 43 s; 39 s |
| One disk of 30 operations a second: drafts | 3 s | Up to 26 s |

The causes are in the bugs' files: [cuts](bugs/cut-machines-take-turns-for-ever.md), [links](bugs/slow-link-holds-up-every-frame.md) and
[disks](bugs/slow-disk-holds-up-every-frame.md).

## The remedy

| Option | Verdict |
|---|---|
| Route round a dead link | It does nothing for a slow link or disk. Not built |
| Drain the machine, as was done for a link under 6 Mbit/s | Its open work and its copies still cross the link. One frame ended 25 s after the verdict |
| **Count its workers as down** | Chosen. The farm is good at that already |

A worker that has a last copy must stay up. A prototype kept the whole machine up whenever another had lately gone, until a drain's count
said that it might go. That count scans every blob, and cannot bring back a machine that is out already: a crash 1.4 s after a verdict
cost 10 s. Now one count of regions and tiles that no worker in service has decides both, before the verdict takes effect and five times a second afterwards.

This deleted `LinkGauge` with the gateways' reports of it, the blame of single workers by points, the memory of earlier accusers, and the
quarantine's own clock. Two things stayed that the first design meant to delete. The ends of a cut still change places if the farm would otherwise have one
domain, since [three hangs](bugs/quarantine-keeps-the-wrong-end.md) came from that. And a hung disk keeps its own rule, since
it must also be found on a farm of one or two disks, and its worker must never be recalled.

## Who is at fault

The workers that share the fault go out: those of a host for a link, those of a file system for a disk, and those of a host and domain for a cut. So a rack
is never put out for one machine, and a farm on one host and one disk has no lag to find, however loaded the host is.

| Sensor for a link | Verdict |
|---|---|
| A fixed test: 700 KB in a second | It misses 50 Mbit/s, and any fixed figure is wrong for some farm |
| Late messages, by sender (the prototype) | In a cut it put out three sound machines in turn |
| The round trip of batches | It includes the peer's loop, so it blames a busy machine. Nor is it measured while only tiles move. Not built |
| Long waits, unless the machine carries more than the median | Wrong on paper: while all wait for a slow link, it is the only one that carries anything. Not built |
| **Long waits, and then capacity beside another machine's** | Chosen |

A hot link and a slow one both have queues. They differ only in how much they move, and a farm that is held up by one link never shows what the others
could. So the leader asks one, by a trial. Waits are taken from the kernel, and only while packets are in flight, so a peer that is too busy to read adds none.
A link that moves nothing is left to the rule for cuts. Disks use the same rule and the same trial.

The prototype took a lagging machine back after 15 s, and four times as long each time. Each return would cost every artist about 4 s, so now a machine must pass trials
first. Likewise a worker that was cut off says whom it has reached. Its silence had been taken for that, and on a large farm it was silent for longer than its quarantine lasted.

## Figures

Real processes on one host, with a network namespace and a CPU quota for each machine, and a load of 120 to 230 on 32 cores. Each ran once. The seconds are of the frame that is under way at a random moment.

| Fault | Before: calm; with it | Now: calm; with it | The first frame | Put out |
|---|---|---|---|---|
| Two machines cut from each other, of 20 | 2.5; 17.5 | 2.9; 2.4 | 4.9 | One machine, once |
| Two cut from two others | 1.6 to 4.8; 19.6 to 25.0 | 2.8; 3.0 | 7.4 | Two. Two workers were recalled, and no region was called lost |
| A link of 16 Mbit/s, of 8 machines | 1.8; 28.5 | 4.6; 4.2 | 6.6 | That machine. It moved 1.4 MB/s, and others 9.2 |
| A disk of 30 operations a second | 2.1; 9.0 | 2.2; 1.6 | 3.7 | That machine. It moved 1.0 MB/s, and others 13.8 |

With a link of 2 Mbit/s the same machine went out, and no other, but its fault was named as a cut. The first two frames took 8.7 and 7.5 s for a calm 5.0.

The load simulator, with `--workers 48 --workers-per-machine 4 --width 960 --height 540 --spp 32 --no-textures --drafts 8 --draft-width 480 --draft-height 270 --at 0.3`:

| `--fault` | The frame that meets it, s | The next draft | The last draft | The verdict came after |
|---|---|---|---|---|
| `none` | 3.58 | 0.81 | 0.57 | |
| `lose-hottest` | 4.38 | 1.03 | 0.57 | |
| `cut` | 5.98 | 1.03 | 0.58 | 3.4 s |
| `cut-two` | 6.97 | 1.38 | 0.62 | 3.3 s |
| `slow-link` | 5.80 | 0.99 | 0.57 | 3.4 s |
| `slow-disk` | 4.68 | 0.96 | 0.56 | 3.2 s |
| `half-speed` | 3.67 | 0.88 | 0.57 | None. `Speeds` gives it fewer tiles |

With 80 workers on ten machines, a link of about 100 Mbit/s each way was found after 4.3 s: it moved 10 MB/s, and others 50.

**An hour of overload** put nobody out, and no worker was ever down: `--workers 8 --workers-per-machine 1 --no-textures --width 480 --height 270 --spp 64 --artists 30 --finals 3 --seconds 3600 --kilobyte-cost 150`.
Half of its 360 working frames took over 44 s. Nor did three frames at once on 80 workers whose ports left the cores idle for 83% of the time
(`--workers 80 --width 960 --height 540 --spp 16 --kilobyte-cost 25 --replicas 0.5 market+waterfront+market market`).

**Not found:** a slow link on the leader's own machine, which its trials do not cross, and a disk that is throttled for one of the workers that share it.

**Costs.** A worker asks the kernel about each link in use four times a second. A calm farm has no trials. A suspect costs it and one other machine up to 4 MB each way every
4 s, and a machine that is out as much. Any cut now costs a whole machine for 4 s at least, even if the fault is one worker's.

## What the run on 400 real workers should look at

- **The margin for 100 Mbit/s.** The leader's log gives both rates with each verdict. A busy machine must give a trial 25 MB/s for that link to be found. If it does not, add what the other machine carries to its result.
- **False verdicts** in the overload, in a cold `market`, during a `generate`, and when an empty machine joins. The leader's log should have no "is put in quarantine".
- **Returns during the fault,** if the cap on a link or a disk lets a burst of several megabytes through. Three trials move 12 MB.
- **The handover when two machines are cut from two others.** Neighbours share many regions, and a frame waits for those until a third machine has them.
- **Probes that fail in a full port,** which would be taken for a cut after 3 s.
- **A machine at half speed beside a crowd,** with and without it. One host never showed its cost, and nothing here changes how it is treated.

## Attempts to break it

An independent tester saw no sound machine put out on a very busy host, and no job paused when a machine died beside a cut, a slow link or a slow disk. A mended machine stayed out for over 100 s once the leader's own link was slower, and a submit was sometimes refused just before a lagging machine was called back.
