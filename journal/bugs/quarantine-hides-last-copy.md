# The worker that is taken out for a broken link may have a blob's last copy

**Status:** open. **Kind:** hang. **Reproductions:** `ferry_simulator --seed 93005007 --flood`.

**How it showed.** Of three workers, one was lost and a second lost its disk within half a second. The link between the second and the third was
cut for good. A new worker joined, which could reach both. The leader took the third out, and a job whose blob only that one had stayed paused. It
said which blob it lacked. Nothing was lost, and no image was wrong.

**Cause.** The leader chooses an end of a broken link without regard to what each has, and nobody fetches from a worker that is out.

**Fix.** None has been tried. The leader could take out the other end, or let the workers that can reach a quarantined one copy from it.

**Test.** `simulator.Simulation.GetsTheLastCopyFromTheEndOfABrokenLinkThatItTookOut`, which is expected to fail. Any other violation fails it.

**Cost.** None.

**Attempts to break it.** None yet.
