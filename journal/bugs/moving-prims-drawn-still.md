# What moved while the shutter was open was drawn standing still

**Status:** refused, until objects blur. **Kind:** wrong answer. **Reproduction:** `public/moving_objects_are_sharp`.

**How it showed.** A moving prim was sharp, and one that rode with the camera was smeared, with exit 0. The warning named one prim, even if its samples were equal.

**Cause.** Only the camera has motion.

**Fix.** `geometry/movers.py` refuses as `motion` each shown prim whose samples differ within the shutter.

**Test.** `system.usd_motion`.
