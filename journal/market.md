# The market on 400 workers, and which flow controllers pay

**Topic:** Balance. **Question:** Can `market` be made faster on 400 workers? **Answer:** Hardly. Replicas for each row of workers lost on real machines, and three controllers were deleted. **Key number:** 61.7 s, against an aim of 45

**Decision.** Rows of the relay grid get no assignees of their own, and the merged tree stays on wherever rays hop. Three controllers are deleted: the rent for
stalls, the hurry when a home is short of credit, and the shortcut for heavy parcels. **`market` still misses its 45 s on the slower machines, and is slower than it was at the standard size.**
**Date:** 2027-01-05. **Status:** in use.

## The problem

At the wide size `market` took 64 s, as it had at 1b1c61a, and a warm `waterfront` frame took 14.2 s against an aim of 11 ([new-views.md](new-views.md)).
The hall is 2.2 GB of regions that are visited almost equally often, so no choice of replicas keeps a path at home. A megabyte of replica costs about 13 ms there, with
its merged tree, so to fill a worker's 1.7 GB of room would take a third of the frame. A message costs about 0.5 ms on those machines.

## The design that lost: assignees for each row (882aea2)

The leader gave each row of 24 workers its own copy of any region to which that row sent enough rays. A ray then needed no relay, and its worker used fewer links.

These are single runs on 400 real workers, of a commit just before e288e14 that chose between designs by environment variables. B ran first, so its loading also paid for
the first touch of the machines' memory. No frame was verified.

| Seconds; hops a path | A: as before | B: rows, and five controllers off | C: B, and five more changes |
|---|---|---|---|
| `waterfront`, cold | 19.8; 0.43 | 20.9; 0.55 | 22.3; 0.62 |
| New lights, twice | 14.8, 14.2; 0.28 | 15.4, 15.0; 0.37 | 16.7, 15.4; 0.38 |
| A draft, twice | 1.1, 1.1; 0.50 | 1.5, 1.5; 0.68 | 1.7, 1.6; 0.74 |
| `market` | 61.7; 3.24 | 57.9; 4.00 | 56.5; 3.82 |
| Its messages, and GB of replicas | 7.9 M, 114 | 5.9 M, 86 | 6.0 M, 117 |
| Its share of time spent waiting for rays | 10% | 5% | 6% |

The five that B switched off are those in the next table with a star. C also assigned regions to rows at a quarter of the price, flushed every 500 ms in mid-frame, ignored familiar
victims, kept texels in huge pages, and left the merged tree out on a worker whose rays hopped more than 0.2 times each.

**Wrong guess: that the load simulator could judge this.** There the rows made a warm frame 6% faster. On real machines they added a third to its hops. The likely reason is
that a server holds a run of neighbouring regions, which a real ray crosses one after another, and the rows' assignees broke those runs up. The model's hot regions are drawn independently. The rows
gained 6% on `market` at most, lost on every other frame, and took 120 lines, so they were removed.

None of C's changes was kept.

- **Without the tree** `market` spent about 5% less CPU time, but the cold frame traced for 9% longer, since its rays hop most while the tree should be growing.
- **Slower flushes** saved 4% of a warm frame's messages at most, and its waiting for rays rose by half or more. The loss of familiar victims may share the blame.
- **Huge pages** did not change the time spent on filtering textures.

## Each controller switched off

71b6c9c has the switches, and `bench/switches.sh`, which ran them in the [load simulator](load-simulator.md) with rows on, at 200 µs a message. Each figure is the worst of three seeds,
in simulated seconds. The outdoor frames are on 96 workers, `market` on 72, and the tight ones on 192 workers of 96 MB.

| Switched off | `waterfront`, cold | Warm | `aerial` | `market` | Its preview | Tight, cold | Tight `market` | |
|---|---|---|---|---|---|---|---|---|
| Nothing | 8.5 | 6.9 | 11.1 | 18.5 | 5.3 | 3.0 | 3.2 | |
| The rent for stalls* | 8.7 | 7.0 | 11.1 | 16.3 | 4.2 | 3.6 | 3.1 | deleted |
| That, with a retry counted as a whole visit | 8.6 | 6.9 | 10.9 | 16.6 | 4.0 | | | chosen |
| The hurry when short of credit* | 8.5 | 6.9 | 10.7 | 18.4 | 5.3 | 3.0 | 3.2 | deleted |
| Shortcuts for heavy parcels* | 8.7 | 6.9 | 10.7 | 18.4 | 4.8 | 3.0 | 3.1 | deleted |
| Urgent probes* | 8.7 | 7.0 | 10.9 | 18.7 | 4.8 | 2.9 | 3.2 | kept |
| Empty batches that announce a new spacing* | 8.7 | 6.9 | 10.7 | 18.5 | 5.1 | 3.0 | 3.2 | kept |
| Refusing rays at a long queue | | 6.9 | 11.0 | 17.4 | 6.6 | 3.0 | 3.2 | kept |
| The back-off by round trips | 8.8 | 6.9 | 10.7 | 18.4 | 4.9 | 3.0 | 3.1 | kept |
| The spacing of short turns | 8.7 | 6.9 | 10.8 | 18.8 | 5.6 | | | kept |
| Familiar victims | 8.7 | 6.8 | 11.0 | 18.6 | 5.6 | | | kept |

Twice the window of credit made `market` take 22.3 s, and half or a quarter of it gained nothing.

- **The rent for stalls is a trade.** It bought replicas for a worker that waited, and in `market` they did not pay. Without it, and without rows, `market` took 17.2 s against 18.4.
  But a short cold frame on 400 simulated workers took 4.6 and 5.5 s against 4.4 and 4.8, and the tight cold frame about 0.3 s more. The slowest frame decided it.
- **Urgent probes** show their worth only on a large farm. On 400 simulated workers the fifth draft took 0.47 and 0.50 s with them, and 0.66 and 0.65 s without.
- **Refusing rays** costs `market` 6%, and brings its preview over a second sooner.
- **The other four are not shown to pay here.** They stay for what the simulator leaves out. The back-off and the spacing of turns were added for real machines whose cores were shared
  ([transport.md](transport.md), [hop-cost.md](hop-cost.md)). Familiar victims save copies of real neighbouring regions. The empty batches are the only way for a worker that
  sends nothing back to slow its senders down.

On 400 real workers, without the rows and on machines a tenth slower, the code with these three deletions (0d69c61) took 21.7 s cold, 14.4 to 15.7 s with new lights, and 65.9 and then 47.1 s
for `market`. So the deletions show no clear gain or loss there.

## Where the time goes

These are shares of all the workers' time in A.

| | Tracing | Shading, textures and film | Moving rays | Loading, and building trees | Waiting for a core | Waiting for rays |
|---|---|---|---|---|---|---|
| `market` | 32% | 14% | 23% | 5% | 15% | 10% |
| Warm `waterfront` | 44% | 19% | 11% | 2% | 12% | 9% |

The machines' tunnels take most of the cores that are waited for. A profile has nothing else that stands out: after the two casters, no function takes 3%.
Tracing, shading, textures and the film alone are 8.9 s of the warm frame and 29 s of `market`. So to meet either aim on these machines, moving rays and waiting would have to cost about half as much or less.
What does help is a larger worker: the same cores as 100 workers of four threads took 10.9 s and 46.9 s.

## The standard size is slower than it was

`bench/farm.py standard --harbor 10GB --shot market,spp=8 --repeats 2 --crops 1` ran in turn at 1b1c61a and 9fc0b63, on 32 workers of 512 MB in cgroups. The harbor has the standard geometry
and fewer textures. The new code's third run passed the limit of 150 s for a whole run, where the others took 135 to 143 s, and left no figures. One crop of each frame was verified.

| | 1b1c61a, three runs | 9fc0b63, two runs |
|---|---|---|
| The first frame, s | 31.4, 23.5, 23.1 | 29.1, 31.4 |
| Its CPU seconds, and GB of replicas | 670, 568, 558; 2.4 | 639, 655; 4.3 |
| The second frame, s | 19.8, 19.0, 19.2 | **22.3, 21.8** |
| Its CPU seconds, and hops a path | 494, 505, 507; 3.2 | 559, 555; 2.8 |
| Seconds that the machine's cores waited for its host, in the whole run | 405, 243, 231 | 418, 470 |

**The aim was to be no slower, and it is missed.** The second frame takes 14% longer and 10% more CPU time, though its rays hop less. The host was busy, and more so during the new code's runs,
so the first frames say little. But the second frame is slower even than in the old code's run that waited as long.

The cause was not found, and no profile was taken. The merged tree is the first suspect: with so little spare memory it answered only about a twentieth of the rays, and yet it is built and
tried again and again. Shading has also gained features since 1b1c61a.
