# An old Y-up folder whose camera looked steeply up was taken for Z-up

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** An earlier release baked a Y-up scene whose camera looked up by over 45 degrees toward -z. A shot's fog then rose along z, and a new light with no direction shone sideways. No release has this fault.

**Found by.** A tester of [the up axis](../up-axis.md).

**Cause.** Such a camera is also a front view of a Z-up world, and the guess chose the commoner of the two.

**Fix.** The guess now has a third answer, which is none. A shot is then laid over the scene as the release that baked it did, so no stored picture changes in either world. A sky whose pole is +z still decides.

Taking +y would roll the picture of a Z-up front view whose shot gives a new `position` and `look_at`. Refusing every shot that depends on the axis would refuse a moved camera, which is the commonest shot of all.

**Test.** `render.ShotText.ASceneWhoseCameraSuitsBothAxesTakesAShotAsItsReleaseDid`, which was seen to fail without the fix.

**Cost.** An old Z-up folder with such a front view and no sky keeps the defaults for +y that it had, until it is baked again or its shot gives `up_axis`.

**Attempts to break it.** An independent tester had 98a71f27 bake eight cameras, which looked up by 50 to 90 degrees, askew, rolled, toward +z and straight down. Fog, a new distant light, a new spot and a moved camera with an `up` gave that release's bits each time. Four moved cameras with no `up` differed, since their horizons are now kept level, as the changelog says.
