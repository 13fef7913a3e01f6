# The journal

Each entry records one design decision: the problem, the options that were tried, their figures and commits, and the wrong
guesses. [docs/](../docs/architecture.md) says how Ferry works now, and the journal says why. Each entry opens with its decision (or,
for a measurement, its finding), its date and its status. If later work has changed or overtaken it, it says so next, and this page
marks it with †.

Start with [forwarding-rays](forwarding-rays.md), [exact-hits](exact-hits.md), [film-and-counts](film-and-counts.md),
[flow-control](flow-control.md) and [new-views](new-views.md).

[bugs/](bugs/README.md) has a file for each bug that the reviews found, with its cause, its fix and its test.

Many figures come from one run on a busy machine, and each entry says how far to trust its own. A dash means that the choice was
made by argument. [bench/README.md](../bench/README.md) defines the sizes (small, standard, wide, thousand, studio), and the
[glossary](../docs/glossary.md) has the words, but for [those of older entries](#words-in-older-entries). An entry names files as they were at
the commits that it cites.

<!-- ./run journal writes what follows. -->

## Rays between workers

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [clamp-by-turn](clamp-by-turn.md) | Why did a clamp leave workers idle? | Open pieces kept every sample. A sample is clamped where it is traced, unless it is split. | A simulated cold frame idles 9%, down from 26% |
| [costly-paths](costly-paths.md) | Why did fur and smoke leave 400 workers idle? | Homes hoarded paths, and the last ones hopped a thousand times. | A working frame of `regatta` takes 16 s, down from 26 |
| [fewer-rays-and-messages](fewer-rays-and-messages.md) | What shortens a new view on a farm of any shape? | A home begins with a quarter as many paths out, and links that hurry send half as often. | A simulated new view of `tavern` takes 4.3 s, down from 6.1, with a third fewer messages |
| [flow-control](flow-control.md) | What bounds the rays in flight? | Fixed credit at each home and a send window for each peer. Rays that cannot go on return home. | 38 frames on real machines retried no path |
| [forwarding-rays](forwarding-rays.md) † | Do rays move, or geometry? | Rays move, peer to peer and with no stack. | 1.07 hops a path with tight boxes, 6.25 with bare cells |
| [gathered-states](gathered-states.md) | Need every tile state have a file of its own? | Yes: gathering them was reverted. | It saved 0.1 s, and cost a quarter more disk |
| [hop-cost](hop-cost.md) † | Why does a hop cost so much? | The cost was in waking threads, so turns and messages became large. | 280 hops a message, up from 22 |
| [kept-hits](kept-hits.md) | What is kept between relights? | Each cast's answer, under a hash of its ray. | 1.2 to 1.6 times as fast with every light moved, for 4 to 7% of a new view |
| [long-itineraries](long-itineraries.md) † | How does a ray find its place after a hop? | Its cursor says how far it has got, and the receiver skips the map before that. | A farm 1.6 times as fast on overlapping instances |
| [long-turns](long-turns.md) | What does the farm add to a path? | Long turns in mid-frame, and fewer copies. | The loop took 13 to 17% of the CPU time |
| [lost-rays](lost-rays.md) | What is traced again after a loss? | Only the unfinished pixels of attempts that fall silent. | Losing 8 of 400 workers retried 2.9% of a frame, down from 21.9% |
| [packets-and-windows](packets-and-windows.md) | Why did links crawl on 400 workers? | They kept packets of 2 KB, and BBR throttled them. Packets grow again, and links use Reno. | A p99 delay of 0.7 s on one machine, down from 13.5 |
| [page-proxies](page-proxies.md) | How do 400 workers get the pages of one texture? | Through caches on the relay grid, chosen by a hash. | A cold preview takes 10 s, down from 26 |
| [rays-by-region](rays-by-region.md) | What if a ray's region is on disk? | Rays wait, and one read serves them all. | Up to nine tenths fewer reads |
| [roll-call](roll-call.md) | When does a home start an attempt again? | When it has asked every worker, and none has its rays. | On busy disks a frame that is not stopped casts at most 1.2 times its rays, down from 2.9 to 3.7 |
| [texture-pages](texture-pages.md) | Fetch a texture page, or send the hit to it? | Fetch the page, and park the hit meanwhile. | 0.07 hops a path on `street`, against 1.27 |
| [trails](trails.md) | What more is kept, where there is room? | Runs of shaded vertices, under their first ray. | 2.2 times as fast with every light moved |
| [transport](transport.md) | When does a message leave, and by which link? | By one flush policy, over a relay grid 24 wide. | 1.5 M messages a frame on 400 workers, down from 2.5 M |
| [trunks](trunks.md) | What does a new production view wait for? | For the machines' ports, so all that goes between two machines now takes one link. | A simulated new view of `tavern` takes 4.3 s, down from 6.1, with eight workers on a machine |
| [typed-rays](typed-rays.md) | How does a ray gain a field? | Each field has one meaning, and only the codec packs them, from one list. | Room for 63 parts, and an unused one costs no byte |

## Balance

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [balance](balance.md) | How is every worker kept busy? | By work stealing, with speculation on overdue pieces. | The busiest worker does 1.05 times the mean on `waterfront`, down from 1.62 |
| [balancing-controllers](balancing-controllers.md) | Which balancing mechanisms pay? | Each was switched off in turn, and three were deleted. | Without assigned replicas `market` beside small jobs takes 13.9 s, not 7.8 |
| [copying-ahead](copying-ahead.md) | How does a worker get its replicas before the artist waits for them? | From the whole farm's heat, which the leader sends when the farm is idle. | A simulated `market` takes 7.9 s after a draft and a pause, in place of 16.1 |
| [eager-replicas](eager-replicas.md) | How does a worker come to hold its whole view? | A region enters each machine once, and is bought sooner. | A modelled `market` makes 0.25 hops a path, down from 1.8 |
| [large-films](large-films.md) | Why was a 16K frame on two workers traced at a fifth of the rate? | Each plan walked all of a worker's tiles; now it looks only at those that it changes. | 0.76 of an HD frame's rays a CPU second, up from 0.18 |
| [market](market.md) | Can `market` be made faster on 400 workers? | Hardly. Replicas for each row of workers lost on real machines, and three controllers were deleted. | 61.7 s, against an aim of 45 |
| [new-views](new-views.md) | Why was a new view slow on 400 workers? | Rays queued at hot servers before any replica came. They now return home, and replicas use all free memory. | `aerial` in 18.8 s, down from 28.2 |
| [replicas](replicas.md) | Who chooses the replicas of hot regions? | Each worker, by rent or buy. The leader assigns more where a server is still overloaded. | `market` in 5.8 s with assigned replicas, 22.3 s without |
| [tunings](tunings.md) | Which figures steer batching, stealing, replicas and the order of jobs? | They are constants in the source, and this entry has them side by side. | - |
| [work-in-seconds](work-in-seconds.md) | How large is a piece, and whom does an idle worker ask for one? | About 25 ms of work, cut when it is given out; its neighbours on the relay grid too. | A simulated warm `regatta` took 0.66 s, down from 0.73, and an uneven draft 0.27 s, down from 0.35 |

## Sharing the farm

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [admission](admission.md) | Whose job is refused when the farm is full? | An artist may take more only while holding less than is free. | One artist gets half of the queue at most |
| [drafts-beside-a-final](drafts-beside-a-final.md) † | Why was a draft slow beside a final? | Replicas followed the final's rays. They now follow the first job in line. | Five small jobs in 10 to 12 s, down from 14 to 15 |
| [fair-share](fair-share.md) † | In what order do artists' jobs run? | By fair queueing, with a head start for a job that is near its goal. | First previews in 1.1 s at p95, down from 26.3 |
| [host-scenes](host-scenes.md) | How does a frame keep the workers' replicas and hits when a light is edited in the source file? | The leader traces it on the oldest scene that differs only in its shots. | One field in a scene's record, and none in a job's |
| [job-stages](job-stages.md) † | How does a job trace more than one film? | In stages, one at a time. A stage has its own number on the workers, and no record. | A first picture after 0.3 s in place of 9.1 s, on 48 simulated workers that start cold |
| [light-cache-on-the-farm](light-cache-on-the-farm.md) | How do 400 workers turn their training tiles into one table, exactly and under faults? | They fold it by shards along the relay grid, in calls that are pure functions, and whatever is lost is made again. | 0.55 s from the training's last ray until all of 400 simulated workers trace the frame |
| [linear-fold](linear-fold.md) | How does a keeper of a training's tiles give its sums in order, when they do not fit in its memory? | It reads the tiles once, and sorts the sums on its disk. | 4.3 CPU seconds in place of 18 for four million paths, and 20 for sixteen million |
| [one-last-writer](one-last-writer.md) | How does the later of two sequences keep a file, whatever becomes of the earlier? | Each file says who wrote it and at what rank, and a file is replaced only if it is still the one that was judged. | Beside 99,000 other files a frame takes 6 ms of the leader's time, as in an empty folder |
| [overloaded-farm-symptoms](overloaded-farm-symptoms.md) | Why were submits slow, and a job still, after a freeze? | A submit waited for a frozen worker, and now asks another. The job was queued behind thirty others. | 4 s at worst to acknowledge |
| [sequence-admission](sequence-admission.md) | How can an acknowledged sequence be sure to end, without holding room for all its frames? | It is admitted as one job of the size of its largest frame, and keeps that job's room. Further frames at once are a bonus. | 18 reproductions of hangs and passed limits had this one root |
| [sequence-keys](sequence-keys.md) | How does the farm know that a repeated submit is the same sequence? | It keeps a digest of each frame's scene and shot, and a repeat sends every frame again. | 8 bytes of etcd for a frame |
| [sequences](sequences.md) | How does a farm render and write thousands of frames as one order? | A record of its own keeps three ordinary jobs in the queue, and a client inside the leader's process writes each file. | Workers are busy for 97% of a sequence of 2.5 s frames, in the simulator |
| [several-scenes](several-scenes.md) † | How do scenes share memory? | They share one pool, and take turns when they do not fit. | 2.2 GB read, against 254 GB with no turns |
| [small-jobs-in-a-crowd](small-jobs-in-a-crowd.md) | Why did drafts still miss among thirty artists? | They waited for scenes' turns, and for finals' turns at each hop. | The worst drafts took 1.06 and 0.67 of their limit, down from 1.19 and 1.13 |
| [waits-between-stages](waits-between-stages.md) | Which of a job's waits can go? | A warm frame starts beside its pilot, and the light cache goes down its tree in small chunks. | 400 simulated workers begin the frame 0.35 s after the training, down from 0.46 |

## The control plane and faults

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [a-durable-store](a-durable-store.md) | How does a farm outlast all its workers? | A folder or a bucket is the last source of every blob and finished tile. | All workers destroyed, and no image lost |
| [backups](backups.md) | How is a farm carried to new machines? | A leader stores the records that it read at its election; an empty farm restores them. | One election |
| [bounded-leader](bounded-leader.md) | How does the leader keep up with a large farm? | It closes finished jobs, sends only changes, and limits the work of each tick. | After a death its longest callback is 6 ms, down from 83 s |
| [busy-or-dead](busy-or-dead.md) | Is a silent node busy, or dead? | A TCP probe asks its kernel. | A dead machine is announced within 1.5 s, down from 3 |
| [conceding-for-room](conceding-for-room.md) | What gives way when an accepted job has no room? | The spread of copies, a step at a time. | - |
| [control-plane](control-plane.md) † | How do the leader and the workers agree? | They exchange state and not commands, under one fenced key in etcd. | - |
| [etcd-disks](etcd-disks.md) † | What does etcd do with an old or empty disk? | It exits, or it votes and can lose an acknowledged write. | One of five cases lost a write |
| [etcd-members](etcd-members.md) † | May an etcd member with a doubtful disk vote? | `ferry etcd` holds it back until its vote is harmless. | Without the wait, a write was lost in 8 runs of 8 |
| [farm-clock](farm-clock.md) | How does time outlast an election? | etcd counts the time for which the farm has been led. | - |
| [fault-costs](fault-costs.md) † | What did each fault cost on 32 workers? | Every fault stayed within its limit. | A killed worker retried 2.6% of the paths |
| [film-and-counts](film-and-counts.md) † | How does each sample count exactly once? | Two workers keep each tile's exact sums, and etcd has only its count. | 530 MB of sums for a 4K frame stay out of etcd |
| [folders-and-buckets](folders-and-buckets.md) | How does a node talk to a store that may hang? | By blocking calls on threads that nobody joins, with libcurl for S3. | A call ends after 20 s with no progress |
| [giving-way](giving-way.md) | When is a leader or a worker with one lasting fault passed over? | Once another has shown that it would do better. | - |
| [half-alive-machines](half-alive-machines.md) | What if a machine is cut from another, or its link or disk is slow? | Its workers go into quarantine together, and waits are confirmed by a trial beside another machine. | On one host, frames beside each fault take 0.7 to 1.1 times their calm time, where they took 4 to 15 times |
| [holding-a-stopped-job](holding-a-stopped-job.md) | What becomes of a job's rays when it stops? | Workers keep the job loaded, and give it no turns, until other work needs its memory. | A pause of two minutes retries and discards no path |
| [hung-disks](hung-disks.md) | What if a worker's disk hangs? | Workers time their disk calls, and the leader holds an outlier down. | A frame goes on after 11 s, where it had stalled until the disk came back |
| [invariants-of-the-leader](invariants-of-the-leader.md) | How are the leader's sums and indexes checked? | One walk over all its state, which the simulator makes between callbacks. | 3 of 4 planted bugs were missed without it |
| [job-numbers](job-numbers.md) | How does a restored farm avoid giving a number twice? | Each leader draws random runs of nine-digit numbers. | One chance in 900,000 for each run |
| [joining-and-draining](joining-and-draining.md) † | How do workers join and leave? | A newcomer takes runs of regions from the others. A drain reuses the ordinary repairs. | Stopping a drained worker retried no path |
| [last-copies](last-copies.md) | How soon is a lost copy made again? | At once, and the repair is undone if the worker returns. | 1.5 s, down from 10 |
| [leads-on-limits](leads-on-limits.md) | Does every command end within its memory? | Three more leads were bugs. | - |
| [one-ledger-of-room](one-ledger-of-room.md) | Who gets the disks' room? | Last copies, then the first job and its scene, then repairs, then the rest, all by volume. | - |
| [one-rule-for-copies](one-rule-for-copies.md) | Where do copies go, and who counts the room? | One rule, one ledger and one standing; neighbours on a ring share copies. | 9 fatal partners for each worker, down from 32 to 136 |
| [other-keepers](other-keepers.md) | Who has a change that etcd forgets, once the workers are gone? | Every coordinator that kept running, and the store. | With a store, 1 of 75 violent runs loses a change, down from 6 |
| [pacing-the-store](pacing-the-store.md) | How do hundreds of workers share a small store? | The leader has one window for all uploads, and each node one for its reads. | At most 1 GB of blobs on its way in |
| [replacing-a-farm](replacing-a-farm.md) | How is a replaced farm kept from harming the restored one? | The restore claims the store first, and every farm lists the claims after it acts. | One listing for each order |
| [riding-out-the-store](riding-out-the-store.md) | What goes on while the store fails? | All that does not need it. | - |
| [simulating-restores](simulating-restores.md) | Does every backup restore, whenever a leader dies? | Two simulated farms share a store, and a leader is killed between any two steps. | - |
| [upgrades](upgrades.md) | What does an upgrade do to an unfinished job? | It starts again as a new job, to which the old one points. | - |
| [what-stored-means](what-stored-means.md) | When is something in the store? | When a look at this store, begun after the question, finds all that the records need. | - |
| [work-under-way](work-under-way.md) | Why do many workers on few cores repeat their work? | Equal workers were relieved, and a tile that moves loses its work. Only the first is mended. | - |
| [workers-come-and-go](workers-come-and-go.md) | What if workers are reclaimed, slow or dead? | They hand over last copies, are given work by their speed, and are forgotten. | Four slow workers: 1.7 s a frame, against 1.9 without them |

## Storage and memory

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [blob-directory](blob-directory.md) | How does the leader know where blobs are? | It follows each worker's changes, a page at a time. | It replaced a census that took 1.1 s of the leader's loop at 1,000 workers |
| [collecting-blobs](collecting-blobs.md) † | When may a blob be deleted? | The worker offers it, the leader chooses, and any later use withdraws the offer. | 1,000 simulator seeds passed, 712 with a change of leader |
| [index-memory](index-memory.md) | Why did two of 1,000 workers pass their cap? | Most likely through an uncounted second copy of the index. | A peak of 78 MB, down from 115 |
| [packed-regions](packed-regions.md) | How small can a region be, with every bit kept? | The leaves of a node share vertices, stored as differences of their bits. | 22 to 23 bytes a triangle, down from 31 to 39 |
| [short-of-memory](short-of-memory.md) | What if a worker's regions do not fit? | It evicts little at a time, and reads only for its largest groups of rays. | A quarter short costs 2.5 times the CPU time |
| [shots-in-etcd](shots-in-etcd.md) | How does a job outlast every disk that had its shot? | etcd has the shot too, compressed. | 64 MB for all shots |
| [shots-on-disk](shots-on-disk.md) † | Who keeps a job's shot? | Two workers, and it counts against the same limit as the image. | A 32 MB sky had taken 13 GB of a farm of 400 |
| [sockets-disk-and-allocator](sockets-disk-and-allocator.md) | What else counts against a memory cap? | Socket buffers, the page cache and the allocator, so each is bounded. | A direct read of 1 MB takes 161 to 304 µs, against 847 to 911 |
| [spreading-blobs](spreading-blobs.md) | How does one blob reach every worker? | Along a binary tree, in the order of asking. | A frame under a new sky in 0.87 s, down from 2.34 |
| [stored-formats](stored-formats.md) † | How does a released scene open in every later version? | Each blob has one format with optional sections, and released ones are read in place. | Nothing is rewritten, and ids stay |
| [writers-memory](writers-memory.md) | How does the leader write any frame within its 1 GB, and hold up nobody's draft? | Each step of a write waits for its bytes in one of three parts, and the large steps are made smaller. | Beside slow outputs the leader's peak fell from 1,011 to 95 MB |

## Finding hits

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [a-value-and-its-course](a-value-and-its-course.md) | Who decides a camera's or a light's motion? | Whoever sets its place. | - |
| [beams](beams.md) | Can the camera rays of a pixel share their walk? | Yes: one beam lists what they may meet, and the one caster does the rest. | Casts take 0.94 to 0.98 of the time outdoors |
| [curves-in-the-rounds](curves-in-the-rounds.md) | Does a tree of curves need a walk of its own? | No: its nodes and leaves go on the ray's one stack, and take their turns with all other steps. | Fur is 1.1 to 1.2 times as fast |
| [exact-hits](exact-hits.md) | How is a hit the same on every machine? | By Ferry's own triangle test, which no tree can change. | No leak in 12 M rays, against Embree's 13,538 |
| [fitted-top](fitted-top.md) | Why does a ray open twice as many nodes in the harbor as in the kitchen? | A build by area ignores the view. The top is now fitted to a sample of the rays. | A quarter to a half fewer nodes in a worker's patch; casts take 0.84 to 0.94 of the time |
| [huge-pages](huge-pages.md) | Can regions use huge pages under a cap? | Yes, until the cache first evicts. | 1.05 times as fast on the kitchen |
| [instances](instances.md) † | How is an instanced scene divided? | Prototypes are cut into regions, and a ray carries up to four instances. | 20 GB of prototypes and 20 M instances on 64 workers of 1 GB |
| [kernel-speed](kernel-speed.md) | What else makes the kernel faster? | Removing stalls on narrow stores. Most other ideas lost. | 1.07 to 1.10 times as fast |
| [leaner-steps](leaner-steps.md) | How near are the caster's steps to what the core can do? | Nodes are near. Cut-outs, instances and the stack were not. | 3 to 8% of a cast each |
| [lights-that-change-size](lights-that-change-size.md) | How bright is a light that grows within the shutter? | As a still light of that size, at each time. | - |
| [many-rays-at-once](many-rays-at-once.md) † | How are waits for memory hidden? | 64 rays are in flight, and each step is prefetched. | 1.07 to 1.58 times as fast |
| [merged-tree](merged-tree.md) † | Must a ray that stays at home pay for the map? | No: hot regions are copied into one tree in spare memory. | 1.45 to 2.14 times as fast in one process, and 1.16 on a short draft |
| [motion-blur](motion-blur.md) | How is what moves hit exactly, and quickly? | Evenly spaced keys, one blend, and boxes that move | 1.3 to 1.9 times the time of a still scene |
| [nested-instances](nested-instances.md) | What does a forest cost? | A cut prototype may list instances, eight deep, and a ray carries one composed pose. | 10¹¹ leaves in 117 KB |
| [one-tree](one-tree.md) † | Can one caster serve every ray, with no copy of the regions? | Yes: a small top over the regions where they lie. An absent region is a leaf. | No spare memory is needed; warm frames in one large process take 0.9 to 1.2 times as long |
| [primitives](primitives.md) | How is a kind of primitive added? | Traversal and the bake are written for a list of kinds, with one `accept()`. | Under 1% more instructions, and 1.3% with a second kind |
| [probing-instances](probing-instances.md) | Must a ray enter every instance whose box it crosses? | No: it is tested against the prototype's root first, in registers. | 1.23 to 1.29 times as fast in a forest of nests |
| [regions-and-map](regions-and-map.md) † | How finely does the map describe a region? | With 16 tight boxes. | 2.5 MB for 6,400 regions |
| [slivers](slivers.md) | Must a tree keep all of a long thin triangle's box? | No: its hits are defined to lie in 32 small boxes along it, and a region keeps only those. | 2.5 to 3.0 times as fast among wires, in 11% fewer bytes |
| [wide-scenes](wide-scenes.md) | How do two places that are very far apart both keep their detail? | Meshes and lights are kept about anchors, and rays start between floats. | No wrong pixel at 4,000,000,000, against 7% to 23% at 4,000,000 before |

## Shading and lights

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [after-the-last-tile](after-the-last-tile.md) | Why does a denoised frame's client wait 6 s after the last tile? | Not known. Its requests no longer wait for etcd, and a stall of small farms is gone, but 400 real workers gained little. | The file still comes 4.9 to 6.7 s after the last tile |
| [area-beams](area-beams.md) | How are cones, profiles and images on area lights sampled? | By the shape or by the beam, whichever looks smaller. | A deviation of under 0.4 of the mean, down from 2.6 |
| [camera-keys](camera-keys.md) | How does a camera follow its course within the shutter? | By keys where a straight line is furthest from it. | 31 keys at most |
| [closest-sample](closest-sample.md) | How does a depth come from one sample, and stay exact on a farm? | Each pixel keeps the least of its hits, in an order that takes in every stored value. | 0.4% more instructions |
| [cost-of-a-path](cost-of-a-path.md) | What is left when the profile of shading is flat? | Waits for memory, copies of records, and work done a lane at a time. | All but casting takes 0.65 to 0.74 of the time |
| [cube-maps](cube-maps.md) | How does a sky in a cube's layout reach the renderer? | The importer resamples it by latitude and longitude. | a sun of one texel keeps its power within 5% |
| [deep-images](deep-images.md) | How is a deep image exact on a farm, and bounded in size? | Each pixel counts its first hits in bins of depth, at the finest level that leaves 32 or fewer. | about 1 microsecond a path in smoke |
| [denoised-layers](denoised-layers.md) | How do denoised light groups and expressions still add up, and how is a light's halo removed? | Each is denoised alone, and the denoised beauty is then shared out to fit them; pixels near a light are denoised again without it. | The error round a bright lamp falls from 150 to 3 |
| [denoising-on-the-farm](denoising-on-the-farm.md) | Who denoises a farm's image? | The workers, in blocks that the client deals and fades together, and that the workers keep. | A frame of 60 channels takes 14 CPU s, down from 45, and a second fetch none |
| [depth-by-kind](depth-by-kind.md) | How can a path have hundreds of vertices without paying credit for them? | They spend 65,536ths of its last credit. | A path starts with 18 credits, and not 594 |
| [eight-hits-at-once](eight-hits-at-once.md) | Can shading use SIMD and keep its bits? | Yes, with one hit in each lane. | Whole frames 1.22 to 1.30 times as fast |
| [film-parts](film-parts.md) | Where does a pixel keep what is not a sum? | In a list of parts behind one interface, which no other code names. | 21 files named Cryptomatte's counts, and now 3 do |
| [fireflies](fireflies.md) † | How are fireflies removed? | By a clamp, and by regularization. | The waterfront loses 4.4% of its light |
| [fog-as-an-object](fog-as-an-object.md) | Which render layer has the fog? | The one that shows the object `fog`. | Layers add up to the beauty, and had come to 1.79 times it |
| [fog](fog.md) | How are fog, absorption and camera motion rendered with no bake? | Fog is a closed form, and every ray lights one point in it. | Within 0.4% of Mitsuba 3's mean |
| [layers](layers.md) | How do light groups, Cryptomatte and refinement stay exact? | Each is summed in integers, in rounds that all homes share. | A pixel keeps the 16 objects that it sees most |
| [light-cache](light-cache.md) | How does an interior get clean several times sooner, with equal bits on any farm? | Paths end in a table that an ordinary film of one sample trains. | A clean 4K atrium 5.4 times sooner, and the kitchen 2.4 against an aim of 8 |
| [light-shaping](light-shaping.md) | How are IES profiles and gobos sampled? | The last node of the light tree weighs each spot by its true beam. | Noise of 0.04 under 169 downlights, down from 0.16 |
| [light-tree](light-tree.md) | How is one light chosen from 100,000? | By a tree that weighs each cluster's mean light, and not a bound on it. | Noise of 0.22, down from 1.04 |
| [linking](linking.md) | How are lights linked to objects, and objects hidden, with no bake? | By one filter in the hit test, and a light tree for each list of objects. | Under 1% more instructions in a shot that links nothing |
| [material-extras](material-extras.md) | How are sheen, anisotropy and a second UV set added at no cost to other scenes? | In arrays that only an extended region stores. | 0.2% more instructions at most, and the same bytes |
| [material-table](material-table.md) | How does a parameter reach textures, overrides and the schema? | From one row of one table. | It had been named in 12 to 18 files |
| [material](material.md) | How is a layered material evaluated? | In closed form, with no random walk. | Within 4% of a walk for a smooth coat |
| [matte-and-primvar-layers](matte-and-primvar-layers.md) | Where do a hit's asset, instance and primvars come from, in a scene that keeps only what its materials read? | From tables of labels in the index, and from the material's program, each baked only on request. | 9 of 30 random stages change bits when primvars are baked |
| [nested-glass](nested-glass.md) | How does glass within glass refract, on any worker? | A ray carries each solid's index and priority, and an outranked surface is a clear pane. | 0.2 to 1.3% more instructions in other scenes |
| [object-visibility](object-visibility.md) | How does an object cast no shadows, with no bias? | A path forks where it meets one. | - |
| [ordinary-paths](ordinary-paths.md) | What makes a path cheaper among textured triangles and many lights, where the profile is flat? | Little: fewer waits for memory: for the wave's own records, and for the TLB. | 1.02 to 1.07 times as fast in those views on a quiet machine, with the same pixels; over fifteen scenes, 1.12 times 0.2.0 |
| [shadow-catcher](shadow-catcher.md) | How does one frame give the factor on a plate? | A camera ray that ends on a catcher is cast twice more, once among the catchers alone. | 0.1% more instructions in a frame that has none |
| [shadow-terminator](shadow-terminator.md) | How is a coarse mesh's shadow edge smoothed? | Only a shadow ray that the flat triangle would refuse is lifted. | 0.4% more instructions |
| [subsurface](subsurface.md) | How does a walk under skin cross regions, overlaps and open edges? | Each step is a ray, guided by its weight and height alone. | A given noise in 0.4 of Cycles' time |
| [textures](textures.md) | How are textures stored and filtered? | In pages of 32 x 32 texels, at a level that the ray chooses. | One sample a pixel reads 2 to 13% of the harbor's textures |
| [thin-glass](thin-glass.md) | How does light pass a pane, in any order of regions? | A shadow ray notes the pane, and is then retraced in order. | n + 1 more rays through n panes, and no noise |

## Importing and baking

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [a-shot-drops-nothing](a-shot-drops-nothing.md) | What of a scene's own shot does a shot file keep? | All that it does not name, since its lists add to the scene's. | - |
| [animated-geometry](animated-geometry.md) | How does geometry move from frame to frame? | Each frame is a scene, pushed as an edit of the one before. What is animated has regions of its own. | The workers bake 1 to 6% of a scene for each later frame |
| [area-lights-in-shots](area-lights-in-shots.md) | Are pbrt's area lights baked? | No: they go in the shot. | Moving one changes 130 KB, against 2.5 MB |
| [baked-emitters](baked-emitters.md) | How does a shot change what was baked to glow? | A factor and a group for each object, applied wherever a glow is sampled or hit. | No stored format changes, and kept hits stay good |
| [baking-on-the-farm](baking-on-the-farm.md) | How do the workers bake a client's file? | The client deals triangles into cells, and sends only the cells that changed. | A 1% edit sends 3 to 9% of the first push, in the median |
| [coated-colours](coated-colours.md) | Why was coated orange redder than pbrt's? | pbrt is spectral, so the importer fits a spectrum. | Luminance 1.004 of pbrt's, down from 1.040 |
| [curves](curves.md) | How are hairs stored and hit? | As straight segments with a hit in closed form, under boxes that turn and move with them. | 352 bytes a moving hair; equal noise in 0.34 to 0.39 of Cycles' time |
| [details-left-out-of-the-manual](details-left-out-of-the-manual.md) | Which rules of the importers and the web page does a user not need? | Inner thresholds, and corner cases that a message explains. They are kept here. | None: it is a record |
| [gltf-look](gltf-look.md) | How does a glTF file look right at once? | It gets default lights, and its units pass unchanged. | Within 0.001 of Cycles' mean on one sample scene |
| [gltf-reader](gltf-reader.md) | Why not tinygltf? | It holds whole buffers, and Ferry reads them by range. | A peak of 29 MB, against 826 |
| [light-filters](light-filters.md) | How do barn doors and blockers stay unbiased? | They multiply radiance, for samples and hits alike, and change no density. | Within 0.5% of closed forms |
| [lights-by-name](lights-by-name.md) | How does a shot change one light of an animated scene? | `lights` may be an object, by name. | – |
| [macrocells](macrocells.md) | Must a ray pay for each brick that it crosses? | No: it leaps under a majorant that 512 bricks share, and rays wait for memory together. | A smoky room 1.8 times as fast, and a cloud 1.6 |
| [many-readers](many-readers.md) | How do many machines read one source, and a second push skip most of it? | Every step needs only a summary of each file, and the farm caches those by the file's stamp. | 16 readers push 100 GB in 125 s, of which the second copy takes 79. |
| [material-definitions](material-definitions.md) | How do USD's surface shaders keep their definitions? | The translator does the arithmetic, and the material gains only what it could not say. | Under 1% more instructions in a render |
| [materialx-files](materialx-files.md) | Who says what a .mtlx file means? | MaterialX's own library, through one reader of ports. | - |
| [memos-of-what-was-read](memos-of-what-was-read.md) | How does a push equal a fresh bake, even after an edit during an earlier push? | A reading notes each answer that it used, one look at a file serves its key and its check, and doubt leaves no memo. | 10 of 10 testers' scripts hold |
| [meshes-larger-than-memory](meshes-larger-than-memory.md) | How is one huge mesh read? | Its arrays spill to disk, and are read back in runs. | 9.7 M shuffled triangles in 28 MB |
| [networks](networks.md) | How does a MaterialX network run at each hit? | As a straight list of steps on single numbers, for eight hits at once. | 1,240 cases agree with MaterialX's GLSL |
| [one-way-to-lay-a-shot](one-way-to-lay-a-shot.md) | How does a shot mean the same through every door? | One class lays it over the scene, and lights have lasting ids. | - |
| [partition](partition.md) | Where are regions cut? | At planes that come from a sample and snap to a grid. | A 1% edit changes 2.8% of the bytes, against 87% with medians |
| [primvars](primvars.md) | Where do primvars lie? | In the two sets of uv, or else in a texture that the second points into. | No record grew |
| [printed-shots](printed-shots.md) | How does a printed shot follow an animated file? | It has a checksum of each value, and those that still match follow the scene. | - |
| [reading-usd-faster](reading-usd-faster.md) | How is a stage of many prims read quickly? | Forks of the translator report on stretches of it. | 50,000 meshes in 6.7 s, from 29 |
| [refusing-wrong-pictures](refusing-wrong-pictures.md) | What if Ferry cannot render what a file asks for? | It exits 2, unless `--allow` names each kind. | 24 kinds |
| [render-passes](render-passes.md) | How do a stage's render passes share one reading, one lighting and one command? | Each pass is a shot of one scene, and a sequence of its own. | 12 readings of the stage for 36 files |
| [shots-as-layers](shots-as-layers.md) | How does a layer render a shot's very bits, when USD rounds and rearranges its numbers? | The layer is plain USD that is read back and compared, with a note of the exact numbers that holds until it is edited. | - |
| [stage-effort](stage-effort.md) | What do a stage's depths for each lobe, and its samples, mean to a renderer with one limit and one count? | The least numbers that give every path and as many rays as the stage asks for. | Five glass cubes showed 0.13 of the sky, and should show 0.95 |
| [stage-units](stage-units.md) | How is a stage divided, so that an edit need not read all of it? | Into payloads and runs of siblings, each with its findings and a key. | A light's edit changes 1 key of 703 |
| [streaming-bake](streaming-bake.md) | How is a scene larger than memory baked? | Cells are divided on disk, and each task waits for its memory. | 40 M triangles in 82 MB |
| [studio-assets](studio-assets.md) | Which of a closed renderer's nodes can be read safely? | Those whose formula a stored picture or a public measurement settles; the rest stay refused. | Karma's hair within 2.7% |
| [studio-usd](studio-usd.md) | How do a studio's resolver and file formats load, and what then keeps a memo true? | The translator runs in the studio's Python, and every name is resolved again at each push. | 10 kinds of name are each republished in a test |
| [switches-and-idle-controls](switches-and-idle-controls.md) | When is a control only a measure of effort, or without effect? | That depends on its value and on what the whole stage has, and `--allow` takes its name. | - |
| [tessellation](tessellation.md) | How fine are subdivision surfaces and displacement? | As their own curvature needs, one face at a time, with no camera. | 38 M triangles in 67 MB |
| [udim-and-tx](udim-and-tx.md) | When is a UDIM tile chosen? | At import, by cutting triangles at tile borders. | 5% more triangles on a ball over 100 tiles |
| [unread-controls](unread-controls.md) | Which of other renderers' controls are refused? | All that nothing has read, unless they are known to be harmless. | - |
| [unread-inputs-and-schemas](unread-inputs-and-schemas.md) | How are a shader's unread inputs and a prim's unknown schemas found? | A network records what its readers ask for, and a test has a verdict on each of USD's schemas. | 1,877 of 2,357 public files render with no `--allow`, against 1,845 |
| [up-axis](up-axis.md) | How do a shot's defaults follow a Z-up stage? | They are settled as the shot is laid, by an axis that the scene stores or implies. | - |
| [usd-memos](usd-memos.md) † | How does a push of a USD stage cost only what an edit changed? | It replays a memo of each unchanged unit, and treats meshes as sources that are stamped by their digests. | The next frame of a stage of 1 GB is pushed in 1.6 s, and took 31 |
| [usd](usd.md) | How is a USD stage read, if it is larger than memory? | By a Python translator on Pixar's library, one payload at a time. | 2.4 GB in 201 MB |
| [volumes](volumes.md) † | How is a grid cut among workers without changing a bit? | A collision in a brick is an ordinary hit, and a shadow ray carries a set of threads. | A cloud in 0.17 of Cycles' time |

## Clients and operations

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [blender-add-on](blender-add-on.md) | How does Blender render on the farm? | A plain render engine exports each frame as USD, and runs `ferry submit`. | - |
| [build-and-bundle](build-and-bundle.md) | How does Ferry run with nothing installed? | A static launcher starts the bundled loader. | - |
| [bulk-data](bulk-data.md) | How do images and uploads avoid the leader's loop? | Through a gateway on every coordinator. | A 4K fetch takes 0.04 s of that loop, down from 0.21 |
| [client](client.md) † | How does a client get past a frozen coordinator? | It probes on a second connection, and tries each coordinator briefly at its start. | 0.23 s, down from 3.0 |
| [colour-spaces](colour-spaces.md) | What is rendered in which space? | Colours are baked in Rec. 709, and converted as they are shaded. OpenColorIO acts on the client. | - |
| [deployment](deployment.md) | How is a farm configured and run? | By one TOML file, under systemd or Slurm. | - |
| [display](display.md) | How is a slow viewer kept from slowing the render? | A thread keeps its own copy, and a set of stale tiles. | No cost to the workers that could be measured |
| [exr-output](exr-output.md) | How soon after the last sample is the file written? | Keepers compress tiles, and the client appends them during the frame. | 0.05 to 0.07 s added to a 4K frame on a local farm |
| [going-back](going-back.md) | What does an earlier release do with a farm that a later one has led? | It exits before it changes anything. Going back means restoring a backup. | Three special cases for old programs are gone |
| [hydra-delegate](hydra-delegate.md) | How does a lighter see the farm's picture in their own viewer, with one translator? | The delegate sends the host's unsaved layers, and the translator opens the published stage under them. | An edit costs the viewer 0.4 ms with 10 unsaved lights, and 20 ms with 1,000 |
| [light-paths](light-paths.md) | How does a ray that stands for several lobes follow a light path expression? | Two states for each channel, and chance after the first division. | Every partition adds up to an unchanged beauty |
| [live-files-and-unsaved-work](live-files-and-unsaved-work.md) | How does `ferry live` learn that any file of its source has changed, and lose no edit when it dies or the farm is silent? | It polls the list of files that sequences already keep, reads sources outside the session's lock, and writes each change to a locked hidden file. | Watching 5,000 files takes about 5% of a core, and keeping a change on disk about 1 ms. |
| [live-lighting](live-lighting.md) | How does an edit reach the screen? | As a chain of ordinary jobs from coarse to fine, each of which supersedes the last. | 0.17 to 0.19 s at p95 on a local farm |
| [local-farm](local-farm.md) | How do many farms share one machine? | Each takes blocks of ports, and a loopback address for etcd. | 60 workers start in 4 s |
| [metrics](metrics.md) | Where do workers' metrics come from? | They ride on heartbeats, and the leader serves them. | 27 ms to write the page for 1,000 workers |
| [one-version](one-version.md) | How do the frames of one command, and the tasks of one farm manager's job, come to be of one version of their source? | Each reading reports all that it found, and is taken only if all that earlier readings found is still true. Tasks share that record in a file. | About 45 ms for the first frame of a large source, and 6 µs a file for each later one |
| [passes](passes.md) | How is light divided into diffuse and specular, with no extra rays? | Each ray carries the share that the first surface gave it. | The passes add up to the beauty exactly |
| [pipeline](pipeline.md) | How do the API's description and clients stay true? | OpenAPI is generated, and completion asks the program. | - |
| [security](security.md) | How are links between nodes protected? | By TLS 1.3, with the farm's key as its pre-shared key. It replaced a handshake of our own. | 14 KB for each end of a link, and 0.4 ms to open it |
| [time-accounting](time-accounting.md) † | How does `ferry explain` know where time went? | CPU timers sample what each thread is doing. | Within one point of `perf`, for about 0.1% of the time |
| [verify](verify.md) | How is an image checked if its scene fits on no disk? | The reference renders small crops, and reads the scene from the farm. | 13 s for a 4K frame of 2 G triangles |
| [web-page](web-page.md) † | Where are a browser's previews developed? | On the keepers, at the size at which they are shown. | A watcher costs 0.5 to 1.4% of the workers' time |

## Testing

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [a-department](a-department.md) | Can forty artists share one farm? | Their frames are simulated at the production shots' measured costs. | - |
| [build-time](build-time.md) | How can a clean build and CI take less time, with nothing less checked? | The sources of a folder compile as one unit, and CI's builds run beside the tests that wait. | `ferry` builds in 44 CPU minutes, from 84 |
| [faults-after-the-split-of-job](faults-after-the-split-of-job.md) | Does a farm under load and faults keep its promises after the split of `Job`, the film's new seam and the new rules for leaving workers? | Every image was exact. One run left a removed region behind, and a scripted test lost a scene during an election; both are fixed. | 114 faults, 946 jobs and 205,937 checks in five runs |
| [fuzzing](fuzzing.md) | Can hostile bytes crash a node? | Fuzzers cover the inputs and the wire, under sanitizers. | 11 findings in the first runs |
| [guards](guards.md) | How does CI notice a loss of speed? | It counts what speed depends on, and times nothing. | 37 counts |
| [history-checker](history-checker.md) | Do real farms keep the promises? | Clients' histories are recorded under faults, and checked against each promise. | Four runs of 21 faults on real machines broke no rule |
| [load-simulator](load-simulator.md) | How is a policy tried at 400 workers without them? | The real roles run with a model in place of the tracer. | 26.1 s simulated for a frame that took 29.6 |
| [newcomer-check](newcomer-check.md) | Can a newcomer find the way from the README to the code? | Yes, but the two journeys had gaps, and some headers promised too much. | Ten behaviours were each found in 2 to 7 files |
| [simulator](simulator.md) † | How are rare combinations of faults found? | The real roles run on a seeded clock, network and disk. | 10,000 seeds are 198 simulated hours |
| [spin-models](spin-models.md) | Is every order of events safe? | Small Spin models are searched exhaustively. | 3.0 M states in the largest |
| [streams-of-chance](streams-of-chance.md) | How can a role change without failing simulated tests by luck? | Each source of chance has a stream of its own, and scripted tests order fixed frames. | 0 of 756 reshuffled runs fail, for 4 of 530 |
| [tests-that-depend-on-the-clock](tests-that-depend-on-the-clock.md) | Which tests can stop a landing by bad luck? | Two did, and both are mended. Eleven others that were suspected did not fail. | 384 of 384 runs passed, at loads of up to 129 on 32 cores |
| [the-pages-checked](the-pages-checked.md) | Do the faults that a review found in the two web pages still show? | No, though for three the page only says what it has not done. | 24 faults, each with a test in Chromium |
| [weakened-checks](weakened-checks.md) | What did the tests that were weakened after a failure hide? | Each was judged again, and put back or replaced where it was weaker. | Three bugs, of which two are fixed |

## Measurements

| Entry | Question | Answer | Key number |
|---|---|---|---|
| [baseline](baseline.md) † | Where did the untuned farm stand? | Imbalance cost most, and forwarding came second. | 3 to 24 times as long as one process |
| [before-the-release](before-the-release.md) | What changed between the builds before the first release? | Every stored format, the protocol and the pixels. | - |
| [beside-cycles](beside-cycles.md) | How fast is the kernel beside Cycles? | Faster on the kitchen, with less noise. | 1.1 to 1.2 times the paths of Cycles 3.4, and 0.95 to 1.17 of 4.5 at its best setting |
| [cheaper-paths](cheaper-paths.md) | Is a plain path 1.25 times as fast, on all kinds of scene? | No. Slivers, nests and fur have gained, and small scenes hardly at all. | 1.13 by the geometric mean, with the same pixels |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What have the fixes since d44ac740 cost? | Nothing that shows in a frame. Animated stages are read more slowly. | 30 to 50% more CPU to bake one |
| [earlier-verdicts](earlier-verdicts.md) † | Which held up to d44ac740? | The first 112, with their evidence, and where the manual promised less. | - |
| [first-frames-by-turns](first-frames-by-turns.md) | Is a first frame on tight workers 1.4 times as fast as in 0.2.0, and has a relight of `market` become slower? | No, and a tinted relight has. | First frames are 0.93 to 1.24 times as fast; tinted lights take 9% longer |
| [harbor](harbor.md) † | What scene do the benchmarks use? | A generated city whose parts all have the same budget. | From 10 MB to 1.5 TB |
| [production-harbor](production-harbor.md) | How do workers of 48 MB make a groom or a grid of gigabytes? | As series of small parts, of which only those that move name the frame. | 100 M hairs and 10^10 voxels |
| [real-machines](real-machines.md) † | Does it scale from 16 machines to 64? | Warm frames do, and first frames fall short. | 3.4 to 5.3 times as fast when warm |
| [slower-than-the-release](slower-than-the-release.md) | Why are a tinted `market` and `textures` on tight workers slower than in 0.2.0? | Thieves take pieces whose hits another worker has kept. The cause in `textures` was not found. | 85% of the rays are reused, against 88% |
| [speed-by-turns](speed-by-turns.md) | What did the new seams cost, and the farm's fixes gain? | A local farm is faster than the release, and one process a little slower. | 12 to 33% less time; 2% more |
| [speed-by-version](speed-by-version.md) | How fast was each build on real machines? | It gained until the correctness fixes, which lost it all again. | 24.7 s, then 12, then about 30 |
| [speed](speed.md) † | How does a farm of 32 compare with one process? | It comes close once its replicas are warm. | 1.16 to 1.33 times as long |
| [testing-passes-files-and-hosts](testing-passes-files-and-hosts.md) | Do passes, the new EXR files, kept denoising, hosts, held jobs and trunks keep their promises in the hands of someone who did not write them? | Under faults, yes. Directed tests found six kinds of wrong answer, which are mended, and one push was too slow. | A room that is lit under a door had 46% of its light with the light cache |
| [testing-sequences-caches-and-edits](testing-sequences-caches-and-edits.md) † | Do written sequences, light caches, memos and the roll call keep their promises in the hands of someone who did not write them? | Yes, but for one stale scene, which is mended, and a faint leak of the cache. | 2 stale scenes in 302 pushes after blind edits before the fix, and none in 242 after it |
| [the-main-job-by-turns](the-main-job-by-turns.md) | How does the main job on a local farm compare with 4df0c07 and 0.2.0? | It is much faster than the first version, and about as fast as 0.2.0. | New lights take 10.41, 1.59 and 1.55 s |
| [the-studio-after-the-speed-work](the-studio-after-the-speed-work.md) | Does 1.5 TB on 400 workers meet the studio's target, and what does losing a quarter of a farm with a store cost? | Plain frames miss the target by 1.5 to 4 times, a cached `market` meets it, and lost machines cost little. | 12.7 to 14.5 s for a new seed, and 8 s more with a quarter of a farm destroyed |
| [the-studios-size](the-studios-size.md) | How long does a frame of 1.5 TB take? | What remains of the second run. | 6 to 7 s with new lights |
| [verdicts-before-the-passes](verdicts-before-the-passes.md) | Which of the first 167 promises held at bdf2524a? | Each has a verdict, or "not judged". | - |
| [verdicts](verdicts.md) | Which promises held when they were last checked? | No recorded run found Ferry at fault, and most promises rest on tests alone. The broken one is a figure of speed that the manual no longer states. | 94 held, 113 have only tests, 5 known, 1 broken |
| [where-the-time-goes](where-the-time-goes.md) | How far is the main job from the hardware's limit, and why? | A warm frame takes 1.6 times its rendering, and a cold or closed one 2.6, because copies fill the ports. | 10.0 to 11.7 s for a new seed, against a limit of 7 |
| [wide-beside-the-release](wide-beside-the-release.md) | What do early copies, work sized in seconds, the light cache and the faster caster gain together on a real network? | A plain frame is no sooner. Its first picture is, and so is a frame with a light cache. | A new seed takes 18.4 to 20.4 s against 17.7 to 20.7, and a cached `market` 12 to 13 s against 78 |
| [wide-runs](wide-runs.md) | How fast is the main job on 400 workers, beside 50a9a74? | Every run on real machines is listed. | – |
| [wide-with-trunks](wide-with-trunks.md) | What do trunks, a slow start, the cheaper path and a frame that does not wait for its pilot gain together on a real network? | About a tenth, which one run cannot tell from the hosts' noise, and a third fewer messages. | A new `tavern` takes 16.6 s against 18.7, and a new `regatta` 15.4 against 15.2 |

<!-- The end of what it writes. -->

## Words in older entries

| Then | Now |
|---|---|
| lend, borrow, loan | steal; a stolen piece |
| race | speculation: giving out an overdue piece again |
| deputy, and its duty | assignee, and its assigned replica |
| shelf | a worker's cache of replicas |
| bench | quarantine |
| census | asking every worker to list its blobs, which the leader's directory has replaced |
