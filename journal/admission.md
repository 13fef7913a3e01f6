# Who gets in, and how long images stay

**Topic:** Sharing the farm. **Question:** Whose job is refused when the farm is full? **Answer:** An artist may take more only while holding less than is free. **Key number:** One artist gets half of the queue at most

**Decision.** An artist may take more of the queue, the job list or the image space only while holding less than is free. An image
is kept for its stated time, and new jobs are refused instead.
**Date:** 2027-01-04. **Status:** in use.

The farm refused work at 256 unfinished jobs, whoever had them, and named no time to come back. An image was kept for an
hour "unless 1,024 newer ones have ended", so anyone's burst could take it sooner. These choices were reasoned, not
measured: no alternative was built.

**Sharing the queue.** A fixed quota, say 64 of 256, needs a second setting, and four floods fill the queue anyway.
Switches have the same problem with their buffers, and let a port take more only while it holds less than is free.
That rule has no setting. Floods that come one after another get 8, 4, 2, 1 and 1 of 16 places (`admission_test`).
It serves unchanged for the count of kept jobs and for image bytes. Its price is that a lone artist gets half the limit.

**When to try again.** The same rule is run forward, with jobs leaving in the order of their estimated ends or their
expiry, until it lets the artist in. So a flooder is told a later time than a newcomer.

**Keeping images.** With a promised time, the count kept limits the rate of jobs: 1,024 an hour is one in 3.5 s,
too few for thirty artists' drafts. So the limit became 4,096. Images past their time stay until the farm is half full,
which keeps a night's finals for the morning and means that admission never has to evict. Ages are by the leader's steady
clock. A new leader would start them all again, so etcd has one number: the last ending that has had its time.

**Late requests.** Pause and resume can each be repeated safely, but a pause that arrives after the resume does harm.
So a change names the version that it saw. Even one that alters nothing raises the version; else a resume could not shut
out a pause still on its way.

**The previous try.** If the leader chose it, a submit that arrived late would cancel a newer try. So the client chooses,
and names a number. It takes the latest job only, of the same artist, scene name and shot name. A wider match would
sooner or later end somebody's final, which costs more than a draft that runs on.
