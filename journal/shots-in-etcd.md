# etcd has each job's shot

**Topic:** Storage and memory. **Question:** How does a job outlast every disk that had its shot? **Answer:** etcd has the shot too, compressed. **Key number:** 64 MB for all shots

**Decision:** shots are compressed into etcd, within 64 MB. **Date:** 2027-01-08. **Status:** in use.

## The problem

A job outlived its shot, and then [never ended](bugs/shot-lost-with-two-disks.md). A shot is usually 1 KB and may be 24 MB. etcd takes 1.5 MB in a request and 2 GB in all, and a new
leader reads every record before it answers.

## The options

| Option | Against it |
|---|---|
| The shot in the job's record | That is written again with every count, and copied to the workers' logs |
| Only small shots in etcd, and more copies of the others | No number of workers' disks outlasts a farm that is scaled to zero |
| Every shot, read only when it is lost | 4,096 shots of a megabyte pass the quota, so it needs a limit all the same, and a second way to read etcd |
| **Every shot, in pieces, within 64 MB** | Hundreds of unfinished frames with large and different shots are refused for now, and an election reads up to 64 MB more |

An unfinished job's shot is never given up. A finished job needs its shot only to trace lost tiles again, so its large shot makes way. `ferry live` submits several jobs for each
edit, and keeps the shot itself, so a transient job's shot is left out from 64 KB on.

A shot's own images may be hundreds of megabytes, and stay on the workers. Those that trace the job have them in memory, but a double loss usually takes regions too, and the job stops and frees
its memory before any repair could ask. So the plan that stops the job also names the blobs to save.

## When a blob is lost for good

A job that has failed cannot be taken up again, so the leader waits for any worker that may have the blob: one that listed it, or whose listing this leader lacks. To wait for every worker that is down would
let one dead name hold up the answer for ever, and to wait only for the holders would be wrong after an election. The wait ends with `ferry forget`, or after `--keep-unused`. A finished
job keeps its state, since clients have seen it, and `unfetchable` is withdrawn if the tiles or the blob come back.

The first version paused a job only once workers had looked for the blob in vain. The simulator then had a job fail straight from the queue, after 20 s in which its artist, who still had the sky, was told
nothing. A job is paused as soon as the blob is lost, and has 45 s in which it can be submitted again.

## What it costs

A shot of 60,000 lights has 9.7 MB, and 2.5 MB compressed. On a local farm of two workers, on a machine with more load than cores, `submit --detach` took 3.6 to 4.4 s (four runs), against 1.3 to 1.4 s at
289be607 (three runs). Other writes to etcd wait behind its pieces. With 63 MB in use, on such a machine, a client had its answer
3.2 to 5.1 s after the leader was killed (three runs). The leader peaked at 270 MB, and each etcd member at 650 to 740 MB.
