# Workers that were short of CPU time went down and came up for ever, and nothing was finished

**Status:** fixed. **Kind:** hang. **Reproductions:** `tools/check_stand_in.py --size 1GB --shot market`, with 30 workers or more to a core.

**How it showed.** With 500 workers on eight cores, a tenth were killed and restarted in mid-frame. From then on about two other workers went down in each second, each for under
a second, and no piece was finished in the 90 s that were watched.

**Found by.** Runs of the stand-in, on hundreds of real workers.

**Cause.** A worker that was silent for 3 s was down, however slow the whole farm was. Each such false alarm dropped messages, had every worker report a loss to every
other, and moved tiles and regions. That work kept the loops 3 to 5 s late.

**Fix.** The limit is twice a silence that three workers have come out of in the last 30 s, and from 3 to 30 s (`coordinator/membership/silence_limit.h`). Only a
silence through which a probe found the process there counts, and only if it was within twice the limit. A worker that has died or is cut off fails its probe, and is down as soon as before. One that stays silent is probed again every 3 s.
Starved workers' links stall too, and with TLS one was put in quarantine in every second. So reports of broken links are gathered for as much longer as the limit has grown.

**Test.** `coordinator.Membership.WorkersThatAreShortOfCpuTimeAreGivenLongerForAWhile`
and `ALinkMustStayBrokenForLongerWhileWorkersAreShortOfCpuTime`, which were seen to fail without the fix.

**Cost.** For 30 s after three workers have each been silent for over 1.5 s, a frozen worker is waited for longer than 3 s, and for 30 s at most. A quarantine begins later by as much.

**Attempts to break it.** A limit that grew brought back a frozen worker that was down already. It no longer does (`AFrozenWorkerStaysDownWhenTheOthersAreGivenLonger`).
An independent review raised the limit on a real farm by freezing three workers twice, froze a fourth, and killed it 2 s later. The dead worker stayed up for 25 s, and the frame stood still, because
a worker was probed only once in a silence. It is now probed every 3 s. The longer limit also brought back a worker that heard no plans, and kept a restarted one from taking its name at another address.
It now applies only to workers that are up. `AWorkerThatDiesInALongSilenceIsSoonDownAndMayComeBackAtAnotherAddress` and `AWorkerThatHearsNoPlansStaysDownWhenTheOthersAreGivenLonger` were seen to fail without that.
The planted bug `hung_disk_in_service` still removes only the test of `disk_hangs`.
