# On a slow shared disk, half of a big farm was taken for hung, again and again

**Status:** fixed. **Kind:** hang. **Reproductions:** `scale/thousand-workers-no-leader`.

**How it showed.** With 96 neighbours that wrote and synced, 1,000 workers had traced 30% of a frame in a minute. A tenth were then killed and restarted, and 600 s later there was no image. About once a minute over 400 workers went down together, as their disks were said to hang. Each time their regions were copied, which kept the disk slow.

**Found by.** A run of that reproduction at its full size.

**Cause.** A disk's wait is judged against the median of all the workers'. Since [a worker rests after a slow trial write](trial-writes-starve-etcd.md), half of them had no call waiting at any moment, and so seemed prompt.

**Fix.** A worker says when it rests, and the median leaves it out. A first attempt had it report its last trial's wait instead. That was out of date whenever the disk grew slower, and 400 workers still went down.

With the fix, in one run beside the neighbours and a build, 234 workers went down once and 22 a minute later, after waits of over 20 s, and then none for three minutes. The first leader
lasted. But the frame was only at 37% five minutes after the kill, when the run was stopped, as the workers waited for a core or the disk 70% of the time. So **the reproduction has not been seen to hold with its 96 neighbours.** The crawl is [a bug of its own](busy-disks-repeat-work.md), and is open.

**Test.** `coordinator.Membership.DisksThatRestAfterASlowTrialAreNoMeasureForAPromptOne` and `worker.DiskHealth.ASlowDiskIsNeverReportedAsPromptWhileItRests`, which were seen to fail without the fix.

**Cost.** Heartbeats have one more field. A farm of up to 40 workers never rests, and is judged as before.

**Attempts to break it.** An independent tester hung one disk of a real farm of 56 workers twice. That worker alone was put out, after 9 s each time, and a job ended meanwhile. The other disks were not slowed on purpose.
