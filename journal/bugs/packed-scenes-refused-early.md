# A push was refused room that its packed regions did not need

**Status:** fixed. **Kind:** refusal. **Found by** `system.full_disks.Shares`.

**Cause.** Before it bakes, a push asks for what it is sure to need. That was still reckoned for regions that are not packed: 20 bytes a triangle, where a terrain now takes 18, and 40 for a harbor's 23.

**Fix.** It asks for 13 and 20. A local bake's scratch files did not shrink, so its bound is now five times the baked size, and not three: 185 MB for the test's scene, where it was 206.
