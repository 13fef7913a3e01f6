# A tumbling mesh light in a group lit its own surface

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A white, double-sided sign that turned by 25 degrees about three axes was 38% brighter in a group than out of one.

**Found by.** An independent tester of scenes.

**Cause.** The light and its surface [part between their keys](tumbling-mesh-light-goes-dark.md). Within that slack the light was not sampled, but a ray that bounced off the surface still met it, and got all of its light.

**Fix.** A light gives nothing to a point within its slack.

**Test.** `test_a_tumbling_sheet_does_not_light_its_own_surface`, of `system.usd_organisation.MeshLights`.

**Cost.** What lies that near the plane of such a light loses the grazing light of it.

**Attempts to break it.** An independent tester reports: A faster tumble, and one under a mirrored, uneven scale, before a wall, had the same mean in a group and out of it.
