# The worker that is taken out for a broken link may have a blob's last copy

**Status:** fixed. **Kind:** hang. **Reproductions:** `ferry_simulator --seed 93005007 --flood`.

**How it showed.** Of three workers, one was lost and a second lost its disk within half a second. The link between the second and the third was
cut for good. A new worker joined, which could reach both. The leader took the third out, and a job whose blob only that one had stayed paused. It
said which blob it lacked. Nothing was lost, and no image was wrong.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** The leader chooses an end of a broken link without regard to what each has, and nobody fetches from a worker that is out. The same held
for a worker that is out because its disk hangs on one call. Workers that are slow, get nowhere, drain, or cannot write stay up, and were always read.

**Fix.** `BlobRescue` finds the needed blobs whose only copies are on workers that run but have been down for 10 s. The leader carries each to a worker
that is up, and the usual repairs go on from there. Tiles are traced again. Taking out the other end would not help if each end had some last copies,
and peers could not copy from a worker that only the leader reaches.

**Test.** `simulator.LastCopies`, three of which fail without the fix; the fourth is the broken link the other way round. The seed was a test too, until a change
to the roles moved its random numbers and it no longer took any worker out. The two tests of a broken link script what it did. The simulator's artists no longer push again what an outcast has, unless no coordinator can read it.

**Cost.** While it rescues, the leader carries one chunk of up to 1 MB at a time. A worker that the leader cannot call is down like any other,
and its copies wait for it.

**Attempts to break it.** An independent review hung one call of a worker's disk on real farms of three, and then emptied a second worker's disk, which left over 100 regions only on the first. The job ended with the right image
after 6 s on a farm with secrets, and after 22 s when the leader was killed as well. 150 seeds of outcasts beside lost workers, empty disks and killed leaders passed. The simulator's new `is_recoverable` was read, and is stricter
than the old. By reading, a shot from 50a9a74 cannot be rescued, since a worker takes such a blob only from another worker. It waits for its holder, as before.
A second review found `LastCopies` as strict as before: only its scene has changed, to one whose region takes several chunks.
