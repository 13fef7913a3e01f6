# A worker whose disk hangs is down

**Topic:** The control plane and faults. **Question:** What if a worker's disk hangs? **Answer:** Workers time their disk calls, and the leader holds an outlier down. **Key number:** A frame goes on after 11 s, where it had stalled until the disk came back

**Decision.** Workers time their own disk calls, and the leader holds down a worker whose call has waited far longer than is usual on
the farm. **Date:** 2027-01-05. **Status:** in use.

## The problem

An independent check gave one worker a file system of its own, and froze it (`fsfreeze`) in mid-frame. The job made no progress for
118 s, until the thaw. It was `running` with no reason, a submit failed, and `doctor` said that every worker could write. The worker
counted writes that failed, and these never returned. Its loop was free, so its heartbeats were punctual.

## What to do about a hung disk

| Option | Verdict |
|---|---|
| Mark the worker `cannot_write`, as for a full disk | Not enough. Its four disk threads are stuck, and they also serve pages, tile states and blobs. A hung read also takes the compute thread that wanted the region |
| Give each call a deadline, and fail it | Linux cannot interrupt such a call. Every call would need a helper thread and a copy of its buffer, and the stuck threads would pile up |
| Have the worker exit | A thread that is stuck in the kernel keeps the process, its port and its lock. Nobody could say why it had gone |
| **Have the leader hold it down** | Chosen. Rays, pages, tiles, uploads and repair already go round a worker that is down, so no new path was needed. Its heartbeats go on, so `status` can name it, and it returns by itself |

The first three were rejected by reading the code, and were not built. The price of the choice is that a frozen file system, which can
still be read, serves nothing: if it has a region's last copy, the job pauses and names it.

## Telling hung from busy

Generating 1.5 TB saturates every disk, and taking workers out then would add repairs to the load. Three rules keep the two apart.

- **Time is measured without progress, not per call.** A transfer restarts its clock after each megabyte, so its size does not matter.
  The longest wait is taken over all calls, so one bad sector is found even while other calls go through.
- **The timeout is relative.** It is 8 s, or four times the median worker's recent wait if that is more, and a minute at most. The
  comparison is made by the leader. A worker that compared with its own past would excuse a disk that hangs again and again.
- **Idle disks are probed every 4 s.** Otherwise an idle worker reports no wait, and on a saturated shared volume the two workers that
  happen to be writing look like outliers. The probe also finds a hang on an idle farm.

Two details came from thinking through false alarms. A worker that was paused in the middle of a call would wake up with a long wait,
so a wait may only grow by half a second from one sample to the next. And only a call that is waiting now can make a disk hung: when a
common load ends, the others' waits are forgotten a little sooner than the slowest one's.

## The log

Every node wrote its log from its loop, and the log may be on the same disk. With its log on the frozen file system, the old worker fell
silent at its first warning, and was down with no reason given. Lines now go through a queue of 64 KB to a thread of their
own. spdlog's asynchronous logger was not used, because it cannot wait for a flush with a time limit, which a node must do as it exits.

## Measured

Four workers on one machine, one with its data and its log on an ext4 file system of its own, which is frozen in mid-frame. A push and
three submits start at the same moment. One run. "Before" is the independent check's run, on 12 workers with their logs elsewhere.

| | Before | After |
|---|---|---|
| The counts rise again | Not in the 118 s until the thaw | After 11 s |
| The push and the submits end | A submit failed | After 8 to 9 s |
| The worker is up again after the thaw | | 5.1 s |

The image equalled the reference. With the etcd leader's file system frozen instead, the other members went on with no change of
coordinator, the submits took 1 s, and `status` named the member as down. That needed no change.

## How it is tested

The simulator has disks that hang (on writes, on reads, on everything, or on a single read), one slow disk, and disks that are all
busy. It checks that a hang is named within 15 s, that nothing else is ever called a hang, and that no role calls the disk from its
loop. A simulated thread cannot block, so a hung call takes effect at once, and its task withholds its result. Locks that a stuck
thread holds are therefore seen only on a real farm.

The history checker serves a node's folder through `bindfs`, and stops that process. That hangs reads too, which `fsfreeze` does not,
and leaves nothing stuck if the trial is killed.
