# The simulator

**Topic:** Testing. **Question:** How are rare combinations of faults found? **Answer:** The real roles run on a seeded clock, network and disk. **Key number:** 10,000 seeds are 198 simulated hours

**Decision.** The real roles run on a seeded clock, network and disk, with random faults and a checker for each promise.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** shedding at busy workers has been replaced by returned rays ([flow-control.md](flow-control.md)), and
the faults and planted bugs have grown, so the counts below are those of the commits that they cite.

Faults that matter come in pairs and at bad moments, and real processes show a few of them a minute.
`ferry_simulator` runs the real worker and coordinator on one thread, with a seeded clock, network, disk
and etcd. A seed costs about a fifth of a CPU-second, and replays exactly.

    ninja -C build ferry_simulator_program
    build/ferry_simulator --seeds 1000 --jobs 8
    build/ferry_simulator --seed 17 --verbose       also --workers, --memory, --faults

A seed draws a farm of 1 to 20 workers, up to 12 orders, and some of 24 faults. The farm forms. Artists
push, submit, preview, cancel and fetch while faults strike. The faults heal, and every job must end. Last,
every copy must be repaired. There is a checker for each promise in `src/simulator/promises`. They see
what clients are told, and a ledger of what is really synced on each disk.

## Choices

- **Frames are one row of tiles, a few pixels tall.** The protocol cares about tiles and units, not pixels.
- **Workers may have 512 KB.** With 2 MB or more, 2 of 1,500 seeds shed a ray. With 512 KB among the choices
  and taller frames, 29 of 500 did.
- **A crash inside a task** needs no threads: the disk stops taking changes after some number of calls, and
  the process dies when the task returns.
- **One worker's trouble may outlast the storm.** While every fault healed before progress was demanded,
  1,500 seeds passed. With an *outcast* that stays cut off, full, failing or slow, and some smaller
  additions, 23 of 500 failed. A farm that merely sits a fault out had looked the same as one that gets round it.
- **An onlooker asks every coordinator.** Artists stay with a coordinator that answers, so none ever asked
  a deposed leader after hearing the new one, and a planted stale read passed 300 seeds.
- **Liveness is judged by stalls:** 120 s in which no count rises, no artist finishes and no ray is traced
  that is not later thrown away. The first rule, 120 s for each order, failed farms that were only slow, and
  let a real stall run for up to 24 minutes. The whole run has a bound too: see the audit below.
- **A turn takes a random time, however few its rays.** So with tiny windows and a worker at a tenth of its
  speed, two rays could take 6 s, and seeds 269, 296 and 11187 stalled. A farm with a slow outcast now has turns
  of about 20 ms at most. The model was only half to blame: see the audit below.

## What it found

The first fault-free frame was right, bit for bit, and no seed has yet shown a wrong pixel, a count that
fell or a lost job. All of these are failures to finish, to repair or to say so.

| Bug | Fix |
|---|---|
| A job that had lost its shot stayed paused for ever: a repeated submit, or any submit to a full queue, was answered before the shot was stored. Such jobs also took the head of the line by turns. 44 of 100 seeds that lost workers. | 69c1cd8 |
| A worker that lacked an image reported it only until the shot itself loaded again, so the job never paused. | a9d7343 |
| A worker that the leader heard, but that could not hear the leader, stayed up, and stopped every push and frame. | 036d0c7 |
| That fix let one deaf worker of two depose each leader in turn. | 586e768 |
| Blame for a broken link fell on its far end, so a worker that could reach nobody had its sound peers benched one by one. | 6c23426 |
| A job stayed paused for the whole 20 s of a bench, after the link had mended. Shorter benches (78e791a) only hid it; now pings end a bench. | 6c23426 |
| A failing disk was forgiven every 15 s, and each time the tiles were dealt again, so longer units never ended. | 43755a0 |
| After that fix, a job stayed paused for over 15 s once its only disk had mended. 1 seed in 10,000. | ecb4c3c |
| A damaged disk was found out a blob at a time, by rays, and each find paused the job anew. | 4a01d48 |
| One failed read hid a tile state until the next restart, even if it was the last copy. | a1f4965 |
| A push was refused for good if a disk had filled in the last 20 ms. | 6314ebc |

## That it can fail

`./run planted` plants each of these in turn. At ecb4c3c, in 300 seeds:

| Planted | Seeds that failed | The first was caught by |
|---|---|---|
| A double commit: a retry reuses its attempt's name | 41 | The home's own count of credit, whose warning fails a seed |
| A lost credit | 250 | Liveness |
| An acknowledgement before etcd has the job | 5 | Admission: a job that was done is queued |
| An acknowledgement with the shot on one disk | 228 | Durability |
| A skipped region: one that cannot be read is a miss | 3 | Exactness |
| A count recorded from one disk | 9 | Counts |
| A stale read at a deposed leader | 2 | Counts |
| A lost region that is not reported | 15 | Pauses |
| No shedding | 4 | Admission: a queue past its budget |

Some are caught by one seed in a hundred, so the 550 seeds of the tests could miss a bug of their kind. Run
thousands after a change to the protocol.

## Runs

Seeds 100001 to 110000 had one failure at fb78a52, which is in the table above, and none at af03ce1: 500
million events, 198 simulated hours, 36 CPU-minutes. Of those 10,000 seeds, this many saw:

| | | | |
|---|---|---|---|
| A new leader | 5,861 | Shedding | 792 |
| A refused submit | 4,301 | A worker sitting out | 740 |
| A retried attempt | 3,318 | Damage found on a disk | 685 |
| A repeated submit | 2,858 | A tile with no copy | 659 |
| A paused job | 1,404 | A generated harbor | 197 |
| A crash in a write | 1,149 | A region lost for 15 s of calm | 122 |

Seeds 200 to 211 passed with 1,000 workers of 8 MB at ecb4c3c, in 25 CPU-seconds each. Their scenes and
frames are as small as ever, so they test the control plane at that size, and not the rays. At a1f4965, 150
seeds passed under the address, leak and undefined-behaviour sanitizers.

## Two sweeps of the widened simulator

Each row is `ferry_simulator --seed FIRST --seeds N --jobs 8 OPTIONS`, with seeds that had not been used before. The first sweep took row K's seeds from 450,000,001 + 100,000 K on, and the second from 453,000,001 + 100,000 K.

| K | Options | N | Failed at 02117e51 | Failed at f0544fb8 |
|---|---|---|---|---|
| 1 | None | 200 | 0 | 0 |
| 2 | `--store` | 200 | 0 | 0 |
| 3 | `--hoarder` | 40 | 0 | 0 |
| 4 | `--store --hoarder` | 40 | 0 | 0 |
| 5 | `--flood` | 60 | 0 | 0 |
| 6 | `--flood --faults kill-leader,kill-worker` | 40 | 0 | 0 |
| 7 | `--cramped`, which has small, unequal and shared disks | 60 | 0 | 0 |
| 8 | `--store --cramped` | 60 | 0 | 0 |
| 9 | `--store --faults lose-all,mass-loss,reclaim,churn,kill-leader` | 60 | 0 | 0 |
| 10 | `--restores` | 100 | 1 | 1 |
| 11 | `--janitor --wrangler` | 40 | 0 | 0 |
| 12 | `--store --janitor --wrangler --bakes` | 40 | 0 | 0 |
| 13 | `--tight` | 20 | 0 | 0 |
| 14 | `--rivals` | 20 | 0 | 0 |
| 15 | `--relights --copies 3` | 20 | 0 | 0 |
| | In all | 1,000 | 1 | 1 |

At 02117e51, 200 more seeds of `--restores` from 452000001 passed, and at f0544fb8, 300 from 455000001. At both commits, so did `--store --seed 34` and seeds 1 to 6 of `--store --hoarder`.

- **451000050** was a bug in the leader: [a farm that had been replaced finished a backup](bugs/replaced-farm-finishes-a-backup.md).
- **454000034** says that a sound farm makes no backup. The simulated operator draws a patience of 8 s to 2 min, and gave up after about 9 s. The backup had waited 5 s for an abandoned one to be given up, and 4 s for a slow store to delete
  that. With more patience it is made 4 s later, and the seed passes. The real command waits for 30 s, so the fault seems to be the check's. The check is unchanged. Later changes have moved the seed, which now passes.

## Two seeds that fail by the simulated users' fault

Both fail at c65d4a47. Each cause was confirmed by a trial change to the simulated user, which was not kept.

- **`--restores --seed 183`** says that a sound farm makes no backup, as 454000034 did. The operator gave up after 9.4 s, of which the farm spent 5.5 s in giving up an abandoned backup, and 2 s in deleting it from a slow store.
  With 20 s more for that one request, the backup is made after 14.3 s, and the seed passes. The real command waits for 30 s. The backup in peace should have that patience, and not one drawn from 8 s to 2 min.
- **`--sequences --seed 7710065`** leaves an artist without a place in a queue of one. Both copies of the sequence's scene were lost when the farm had 3 of its 11 frames, and the paused frame keeps the place.
  The lighter is told that no worker has the scene's index, and repeats its submit for ever, since it pushes a lost scene only once it has sent every frame. With a lighter that pushes again, the seed passes.
  On a real farm, the status asked for a push, and the command waited and named the missing blob. Repeated with its key, the command pushed the scene and sent all its 30,000 frames.
  The lighter now does that: it repeats its submit from any frame that has lost a scene or an image.

## An audit of the tests that were changed

Some tests were changed after they failed. Someone who wrote neither them nor the roles judged each.

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| Stalls, in place of 120 s an order | Only at 512 KB, where frames that finish took up to 721 s an order. Other farms took 61 s at most. | No. Rays of units that finish and never count were progress, so that livelock would have run for ever. Both rules now hold, with 1,200 s an order at 512 KB. |
| Short turns at 512 KB, or with any outcast | In part: two rays do not take 6 s. But it hid a crawl, below. | No: it shortened the turns of over a quarter of all seeds. Now only a slow outcast does. Seeds 269 and 296 pass without it. |
| No repair awaited when an index is lost | Yes: nothing else names the scene's blobs. | No: it also let off the shot's own blobs and the tile states. They are awaited again. |
| A damaged tile file keeps its intact states | Yes: each state has its own checksum. | Yes. |
| The pause checker also looks at each answer | Yes: its last look could be 250 ms old. | Yes. |
| An artist pushes again on two workers with an outcast | Yes, if the outcast is cut off. | No: it did so for a full, failing or slow one too. It no longer does. |
| The history checker lets ended jobs expire, and pushes again for a finished job that has lost a region | Yes: both are documented. | Yes, and a test pins the limits of expiry. |
| `lone-worker` is longer, and runs only by name | No. The system fails it. | It is stricter, but CI does not run it. [promises.md](../docs/promises.md) says so. |

No limit, timing, workload or seed of `test_history.py`, `test_farm_faults.py` or `test_etcd_members.py` has
changed. The excuse for one copy is narrower too: a leader that settles for one at once fails 10 of 150 seeds.

With all that, seeds 1 to 2000 pass on the roles of 9270383. Of seeds 10001 to 13000, two failed:

- **10054.** A blob that failed one read is not tried again until the whole disk has been scrubbed, so a job
  stays paused for over 15 s after its only disk has mended.
- **11849.** A deadline halves an attempt's share of the window, as shedding does. After a passing partition, a
  sound farm shows no new count for 128 s. Without the halving the seed passes, and 11187 with long
  turns takes 170 s an order in place of 576. That seed's slow worker is never called slow.

Both pass since 0f354d6. For 10054 the scrub was only half of it: nothing told the leader that the blob was back,
so it now asks while a job lacks one. Only shedding halves a share now, which departs from the first design.

That commit also stopped a farm of more than two workers from taking new jobs on a lone one, which the liveness
check had demanded. The check now has the lone worker finish every acknowledged job, and then gives it company
for the rest. The stricter farm showed two more faults:

- **150, 10383.** When the worker at fault was the last left standing, every sound one sat out for ever because
  it could not reach that one. Taking work on one copy had hidden it. Fixed in c57fdbf.
- **1982.** A lost answer about a part of the harbor held all jobs for five minutes. Fixed in d9e121b.
- **1562.** A push that was under way when the farm fell to one worker waited at 99%, and was never refused.

At d9e121b, seeds 1 to 2000 pass, and so do 10001 to 20000 but for one.

**19942** (12 workers of 2 MB) misses the bound on the whole run, 960 s, and no fault is to blame. With the
bound lifted it ends, bit for bit, at 1,084 s; with the same orders and no faults at all, at 1,054 s (6e1ef7b's roles).
One order has 87,696 paths, and none of them is retried or shed. A worker of 2 MB has 36 KB for rays, so the
windows settle at 14 to 23 paths and are always full, and the model charges 150 ms or so for a turn however
few its rays. That is flow control doing its job on a machine that cannot exist. The bound is wrong for this
seed, but any bound that let it pass would be looser, so the bound stands and the seed still fails.

Since 6e1ef7b a farm of two also refuses new work on one worker, and the liveness check treats it like a larger
one. One copy of an acknowledged shot or scene is now excused only on a farm that began with one worker.
With the old rule planted (`job_on_a_lone_worker.patch`), 37 of 100 seeds of two workers fail.

Since 5608233 a worker can be called slow however few rays it traces. It had to trace 500 in 1.5 s, and so
had two others, which a very slow worker starves. Seeds 1 to 2000 pass with both changes.

At 912c52b, with replicas, deputies, pieces and relays, all of seeds 10001 to 20000 pass, under the same bound.
That includes 19942, but the roles now draw their random numbers differently, so its orders may not be the
same: the bound still takes no account of an order's size.

## Rewinds of etcd while workers are reclaimed

`ferry_simulator --seeds 100 --wrangler --faults reclaim,etcd-rewind,rewind-and-loss,clock-skew,kill-leader,kill-worker` fails 46 seeds at 41faba15. No failure is a broken promise, and none is a mistake of a checker.
Each `reclaim` destroys a quarter or a half of the workers, and its notice may end after 0.1 s, or while there is no leader to arrange a handover. The promises outlast a rewind only while at most one worker is lost.
Without `reclaim` the mix fails 1 seed of 100, where a retired worker and a lost one make the farm wait for an operator. Without the two rewinds it fails none.

| Seeds | Message | Cause |
|---|---|---|
| 25 | After 120 s, "etcd has gone back in time, and only ... may have what it forgot" | The farm [waits for an operator](bugs/old-records-while-keepers-are-down.md) to forget the workers that are gone for good, as it promises to. These runs and the next 15 lost 3 to 83 workers, and 13 in the median. The wrangler cannot see the list of workers during that wait, so it forgets none |
| 15 | After 120 s, "this coordinator does not lead" | The same wait, which the last leader logged in every one of these runs. The artist's last answer happened to come from a standby |
| 5: seeds 35, 48, 50, 61 and 87 | A job is forgotten, or a change to a worker is lost | [Nobody who is up knows of the change](bugs/nobody-up-knows-of-a-change.md). These runs lost 7 to 62 workers, and etcd went back 9 to 44 times. We logged every heartbeat's newest copy and mark, and no worker that the last leader heard had either for the lost change |
| 1: seed 9 | A count fell from 1 to 0 | etcd forgot the count, and all the workers that were up when it was shown were then destroyed. [The protocol](../docs/protocol/control.md#when-etcd-as-a-whole-has-forgotten) states this limit |

The forgotten changes were lost for good. Since then [the coordinators and the store keep copies too](other-keepers.md), which has later figures for this mix.

**Wrong guess.** We suspected that a worker with notice leaves without handing over its copies of the records. In seed 87, where a leader was in office, the copy did reach a newcomer before the leaver ended. That newcomer was then destroyed 0.15 s after its own notice, while no leader was in office.

No seed draws either rewind, so this mix arises only when it is named. `--faults` could refuse a rewind beside `reclaim`, `mass-loss`, `churn`, `lose-all`, `lose-worker` or `lose-region`.
We left it allowed, since such a mix is how [a real bug](bugs/count-falls-beside-a-lost-keeper.md) was found. To have the simulated operator forget the lost workers would only turn the waits into forgotten changes, which the protocol allows from then on.

## What it does not show

- Data races. Offloaded work runs at one moment, on the one thread.
- Speed, or memory beyond the queue of waiting rays.
- The real sockets, disk, etcd, HTTP server and client. It has its own, from their contracts.
- Jobs that expire, and a change of kernel.
- Two copies while the farm may have had only one place to put them. A worker is suspect for 30 s after
  its trouble ends. The checkers excuse one domain while the others are not in two, and one copy of a tile
  state once there has been only one of them for 30 s, or at once on a farm of two. They excuse one copy of
  anything on a farm that began with one worker, even after it has grown.
