# The roles' tunings

**Topic:** Balance. **Question:** Which figures steer batching, stealing, replicas and the order of jobs? **Answer:** They are constants in the source, and this entry has them side by side. **Key number:** -

**Decision.** [docs/protocol.md](../docs/protocol.md) gives each mechanism and its bounds. The figures that decide only speed stay with their constants in the source, where they cannot go stale.
**Date:** 2027-01-08. **Status:** in use.

The manual gave them all, and was too long to read. This is the full account of those mechanisms at that date, since the source does not put their figures side by side.

## Links

The runs and page calls for one worker are a **parcel**. A batch has the parcels that take one link, and
leaves when it has 56 KB or when both ends can afford a message (`worker/flow/flush_policy.h`). In the middle of a big frame
that is every 250 ms. A worker hurries in a first pass, and when many hits wait for pages: it then allows 400 messages a second for each
thread over all its links. Idle time buys up to 2,000. A job is **urgent** on a worker that has about a second's work of it left, as a draft is from
its start. A link that has a parcel of an urgent job hurries, and counts the time spent on other jobs as idle. Relays do the same for such a parcel. Batches are at least
four round trips apart, and never wait more than 500 ms. The workers form rows of 24 by number, with links along rows and
columns, and a parcel is relayed once, at a corner. Only a probe that a full send window waits for, and its echo, go straight. Between 40 and 200 workers the
timeouts of pings and pages grow, to five times those given here.

## Loss

A worker that may have lost a message tells every worker so, within 200 ms. It does that when a link
breaks, a checksum fails, a stalled relay drops a parcel, or a peer dies. It cannot know whose rays the message had, so every
attempt that is open when the report comes is suspect. If a suspect attempt hears nothing for 1 s, its home gives it a new ticket,
and traces again the
pixels that are not final. Calls for texture pages that are in flight are repeated after 1 s. Without a report, a silent attempt waits 12 s
before it restarts.
Each restart doubles these times, up to 16 times, and the 12 s go on doubling for as long as they expire. If results come under a ticket that
was given up for its silence, and its piece is still open, the home waits at least twice that long for all the job's attempts, until pieces have finished in time for a while. A job's counters give the paths that were retried for each cause.

Rays that are only lost are retried for as long as the job lives, since the farm may mend, and the job [says why](../docs/protocol/jobs.md#a-job-that-gets-nowhere). A ray that contradicts the scene, for example
by naming a region that is not on its way, is retried too, because one machine may have erred. But if that happens to one piece ten
times, the job fails and says why.

## Texture pages

Each texture is stored with one region. A worker that lacks a page of it asks that region's server, once however many hits wait
for the page. A call names up to 32 pages, each by its blob, offset and size. The server answers from its
own cache, or reads what all the waiting calls need together and keeps it for the next asker. Both ends check
each page's checksum. A call that is not answered in 2 s is repeated, with exponential backoff, for as long as that server has the region. An answer
to any copy counts, and the server queues only one copy, so a slow server loses no rays and gets no more work. A worker that has been down repeats its calls at once. After 30 s the asker reports trouble. If a page is refused or
damaged four times, over at least 2 s, the attempts whose hits were waiting are reported lost. A worker has only a few
calls out to each server, so that those of the whole farm fit in that server's queue.

A server that is over its rate limit refers each asker of a page to its parent in a referral tree, as for a blob. The parent
answers only from its cache. On a miss, or after 2 s of silence, the asker goes back to the server, which must then serve the page itself.

## Sharing out the work

After the first pass, a worker takes a new piece only while less than a turn of
rays waits in its inbox. Those rays can be traced nowhere else, whereas any worker could steal the piece.

**Work stealing.** A worker that has finished a pass of its own tiles goes on with the next, and meanwhile, as a **thief**, asks
other keepers for pieces of an earlier one. A keeper, the **victim**, also gives pieces to any thief that is further through
its own patch, so that all patches end together. The thief sends each piece's sums back in one message. A thief first asks its
last eight victims in this view, because it already has the replicas that their tiles need. They give work if they are 3% behind
the thief, and any other keeper gives work if it is 30% behind. The plan suggests up to six more victims: the thief's two
neighbours in the image, and then some keepers that are behind. A victim takes its own tiles from the front of its patch, and
thieves take them from the back.

**Speculative execution.** A stolen piece is overdue once it has been out for three times as long as pieces usually take. That is
measured on stolen pieces, on the keeper's own and on the asker's own, and the longest counts. An overdue piece is given out again
when nothing else is left in its pass. The first sums to arrive are added, and any others are dropped. So a lost piece, and a
paused or slow thief, need no other rule. Pieces of a job that is not first in the lineup age an eighth as fast, since their rays
queue behind others. Pieces stolen by a worker that is down are given out again at once.

**Patches.** The leader cuts a Hilbert curve over the tiles into one run for each home, in proportion to its threads.
When workers come or go, a boundary moves only if a patch would be 8% too big or too small. The next job with the same
scene, camera and pixels starts from the same boundaries, so each home finds its replicas and texture pages warm.

## Replicas

A worker keeps replicas for as long as it has the scene loaded. None counts as a copy of its region, and the leader does not know of most.

- **Room.** Replicas may take seven eighths of what the regions that the worker serves leave of the scenes' budget,
  and always an eighth of that budget. `--replicas N%` sets a lower limit. The room shrinks at once when the worker takes
  over regions or loads a shot, and a scene with no job keeps its replicas only while the busy ones do not need the room.
- **Rent or buy.** A worker counts the regions that its rays need, and a visit pays for 1,024 bytes of a copy. It copies a region
  that has paid for itself, and for twice the visits of any replicas that it displaces. The counts halve with every 5 s of tracing.
  Each retry of a deferred ray counts as a visit.
- **Other views stay warm.** Nothing is evicted until half of the room is used. Beyond that the replicas that rays have
  stopped visiting go, so that texture pages can use the memory.
- **Copies spread along the referral tree** of the region's server, as any blob does that many workers want.
- **Assigned replicas.** Workers tell the leader where they still send rays, and how long they spend on those that
  they are sent. If that is more of one's time than work stealing could make up for, the leader assigns runs of its
  regions to the least loaded workers, which copy them. Once such an **assignee** says that it has a region, the others
  override their routes and send it that region's rays. A server with time to spare gets its regions back. A new leader
  listens for two reports, and keeps the assignments that it hears of.
- **Both are chosen for the scene's first job in line.** The rays of the others count an eighth, once the room is full. When the
  first job has another camera, size or crop than the last, the leader forgets most of what it has counted, and so does a
  worker whose room is full.

A ray that arrives where its region is not held goes on by that worker's own routes, and an assignee's route
is always the server.

## A job that gets nowhere

A job is **stalled** when it has been traced for 30 s and no tile has got further, not counting time in which other jobs had the workers
(`coordinator/jobs/stall_watch.h`). Workers report their **trouble** with each job: it is not loaded, its rays are being lost, or a turn is
taking too long. A stalled job's reason names one, and `ferry doctor farm` calls it a problem. A job that has stood still
for 30 s behind others is not stalled, but its reason says so.

- If at most half of the workers report trouble, their rays and tiles go to others until the trouble ends. If it comes back, that
  is done at once, and lasts for two minutes after its end, and twice as long each time. It is also done at
  once for a worker that has no room for the job's shot, which does not load it. A region that only such workers hold is copied to another.
- Otherwise the job's unfinished tiles are taken from the keepers that they wait for, if those are at most half. That is not done while
  pieces are being finished, until they come to twice the work that is left.
- A job **rests**, as a queued job, if it is in the way: after 5 s beside other jobs if one of its turns has taken some seconds' steps; after 10 s
  without finishing a piece if it takes the time of a job that is ahead of it; or after a minute's stall if another job lacks room. It rests for three times as long, or until no other job wants the farm, or none of those whose time it took. Its turns are stopped at once, as a cancelled job's are.

The leader cannot tell a stuck job from a very slow one. So it waits twice as long before it blames keepers again, and a job that got nowhere
before its rest has twice as long after it. A slow frame therefore finishes.

## Finished jobs

A job is **open** until it has ended and nobody has asked for it for 5 s. Then it is **closed**: it has no plan, the leader never
reviews it, and the workers only keep its states. The leader keeps its record and its keepers' last reports, at about three bytes
a state, and opens it again from those when a client asks for it. etcd has no counts for a job that is done.

After an election or a restart, a worker reports its closed jobs a page of about 4,000 states at a time, the newest first. A
client that asks for an older one is asked to try again until its tiles have been reported.

When the workers change, or a report does, the leader **audits** the closed jobs in turn. It opens up to 32 at a time, or fewer if they are larger than 4K, that have a
tile short of copies, and the ordinary plans repair them. That is some 30 images a second. A new copy is made only on a disk that keeps the room of the accepted jobs.

## Many jobs

The leader sorts the jobs that could be traced by fair queueing among artists (`coordinator/schedule/fair_share.h`), about ten
times a second on a
small farm. Time is counted in seconds of the whole farm, from the time that workers' threads spend on each job.

- Each artist has a **lead**: the time that they have had beyond an equal share among those who wanted the farm. It is kept until
  it is paid back, and forgotten on an idle farm or by a new leader.
- A job's **goal** is its first preview, and after that its end. Its **mark** is its artist's lead, plus the work needed to reach
  its goal and the goals of the artist's earlier jobs, each counted as 12 s at most. The job with the least mark goes first. So a
  draft has
  the whole farm at once, long frames take turns of about a second, and nobody gets much more than 12 s ahead.
- A preview counts as 4 s at least, or as its whole job if that is less. So a draft stays ahead of finals that only lack their previews.
- A job with under half a second's work is **brief**. Its mark is 6 s less, so live lighting goes first even after its artist's
  longer frames have used up the 12 s. Replicas are chosen for a brief job only if its scene has no other.
- One artist's jobs go by priority, and then in order of submission, except that a job overtakes those with 1.5 times its work.
  Four of them are traced at once, and to prevent starvation those always include the oldest job of the highest priority.

Up to 16 jobs from the front are traced, as far as their shots fit in memory. A job that lacks room preempts the last job in line,
if that job's mark is 4 s further back, and if it has either recorded some progress or hardly begun. A stopped job keeps its
samples.

The plan has their order, the **lineup**. A home takes and steals pieces of the first job that has any, and an inbox traces that
job's rays first, so later jobs fill whatever time it leaves. Behind a job that is small or nearly done, they take turns
of only 256 rays, so that its rays wait less at each hop. Three rules keep later jobs from starving.

- The first pass of a job with 8 samples or more goes before other jobs' later passes, so several new jobs get their previews
  together. It does not overtake a job whose whole work is at most twice that pass.

- One piece in 16 is taken from the job that has gone longest without one.

- The last quarter of a home's window, attempts and units is reserved for jobs that have less than an equal share
  (`worker/tiles/pool_share.h`).

A job's rays are never returned because of the rays of a later job. While the first job has tiles at a keeper and no open unit there, later
jobs may fill only half of its room for units. And a home lets the first job have two pieces, even if later jobs' pieces fill its usual room for sums.

The estimates `starts_in_s` and `ends_in_s` come from playing this order forward, with each job's measured cost for a path. They
assume that no other job
comes, and know nothing of scenes' turns.

## Failure detection

A worker that is silent for 3 s is down, and so is
one that is silent for 0.8 s and then fails a probe. The others in its failure domain are probed with it, so the loss of a
machine is announced once, within 1.5 s. Time in which the leader itself was paused does not count as silence. On a farm that is short of CPU time the 3 s grow: to twice
a silence that three workers have come out of in the last 30 s, though to no more than 30 s (`membership/failure_detector.cpp`). A silent worker is then probed every 3 s. A lost worker's
regions' rays go to their second holders, and its tiles to their second keepers, at once. Once it has been silent for 1.5 s,
other workers are told to make new copies. If it returns, those that are not made are called off, and the others are deleted. A new leader
waits 10 s for a worker that it has not heard, since the whole farm may be starting. A worker that has heard no plan for twice that limit is down too, and after a broken link its plans are padded to 32 KB until one arrives.
While uploads go on, each worker's plan is also padded once in 10 s, so that one that no upload could reach is found. A worker whose connection to a
peer breaks pings that peer and a few others, with 32 KB each way, and reports those that stay silent.
If two workers that the leader hears cannot reach each other, the one with more broken links is put in **quarantine**: it counts
as down for 4 s at least, and until its pings are answered. It begins later by as much as the limit on silence has grown. Of the two ends of a single link, the one stays up that leaves more failure domains able to write,
up to two, and they change places if that changes. So does the last worker up with those that it keeps out, unless they have failed to reach
each other in the last 90 s.

## Stragglers

A worker that has work for half of its time, and twice in a row gets through it at under a third of the usual speed, is **slow** ([workers-come-and-go](workers-come-and-go.md)). A measurement takes a second.
Unless it is measured again, its rays and units go to others for a minute, and for twice as long each time, up to 32 minutes.
A worker in a **crash loop** is slow too: from its third restart, with under a minute between, until it has lasted for a minute. That is not done if most workers are in one.
A worker whose disk is full, or has failed a write, is given no tiles and no new copies; after a
failure it must pass 8 s of trial writes. Every blob, file of tile states and trial is read back once it is written, and one that differs
counts as a failed write. It gets its name only after that, so no crash makes a garbled file count as a copy.

## What one tick of the leader's loop may cost

A tick comes every 20 ms, as three callbacks: the workers and the scenes' servers, then the jobs, then storage. News of a death
leaves after the first. Work that is over a limit waits for the next tick.

| Work | Limit | Where |
|---|---|---|
| Who is up | once over the workers; 32 probes | `membership/failure_detector.cpp` |
| Regions' servers and holders | those that a change touches; 32,768, apart from scenes being traced | `scenes/scene_library.cpp` |
| Keepers, plans and counts of frames being traced | four 4K frames; two of other open jobs | `board/job_board.cpp` |
| Audits of finished images | 64 jobs, and eight 4K frames | `board/open_jobs.cpp` |
| Jobs that a new leader loads | 500 finished ones, or four 4K frames, a callback | `board/job_board.cpp` |
| Jobs that expire | 128, twice a second | `board/job_board.cpp` |
| Urgent plans | 32 a callback | `leader.cpp` |

The paths are under `src/coordinator/`. A frame's review is never split, so a limit may be exceeded by one frame. Expiry, twice a
second, and `ferry status` take a few microseconds for
each job that is kept. [bounded-leader.md](bounded-leader.md) has the measurements.
