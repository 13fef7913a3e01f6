# The kernel probe missed many features, so one picture could mix two kernels

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `render/probe-misses-features`.

**How it showed.** A build with another ACEScg matrix had the same probe and joined a farm. The finished picture differed from both
builds' own.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** The probe's shots were written by hand, and nothing held them to the list of a shot's keys. They had no ACEScg, links,
groups, passes or settings of objects. The scene had no cut prototype, instanced lamp or textured pane. The mattes were not hashed.

**Fix.** The probe has all of those, and it hashes the developed image as well as the sums.

**Test.** `protocol.ProbeShots.EveryKeyOfAShotChangesTheProbeIfItIsLeftOut` walks the list that the reader walks. Each key must be away
from its default in some shot of the probe, and putting it back must change the hash. `protocol.KernelProbe.ShowsEveryParameterOfTheMaterial`
does the same for the material.

**Cost.** The probe has another value, so an upgrade follows the manual's recipe for that. It traces half as many paths again.

**Attempts to break it.** An independent review only reran the script, which holds.
