# Two area lights in one place lost light

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/twin-lights-lose-light`.

**How it showed.** A key light that was split into two linked twins gave a glossy floor 0.21 of its light in one order, and all of it in the
other.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** A shadow ray stops short of its light, so nothing in the same place blocks it. A bounced ray ended on one shape, and the others'
share of the light was lost. A ceiling in a light's own plane did the same.

**Fix.** A ray meets a shot's light wherever a shadow ray would reach it, and takes the light of every other one that the first does not
shade. [Baked emitters](baked-emitters-in-one-place.md) were mended later.

**Test.** `test_light_limits.LightsInOnePlace`, whose tests of twins and of a ceiling were seen to fail without the fix.

**Cost.** A second search among the shot's lights for each ray that ends on one.

**Attempts to break it.** An independent review only reran the script, which holds. A second found that a far camera now
[saw a light through its cover](far-camera-sees-through-covers.md).
