# The test of a replaced sky failed now and then

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none but the test.

**How it showed.** `system.live.Files.test_a_sky_that_is_replaced_by_one_of_the_same_time_renders_again` failed in two runs of four,
with the picture of the edit before.

**Found by.** Repeated runs of the tests.

**Cause.** The test waited for "30" among the lights, to know that its edit had arrived. The spot's outer angle was 30 already, so it did not wait.

**Fix.** It waits for the light's intensity to be 30. What it asserts is unchanged.

**Test.** The same.

**Cost.** None.

**Attempts to break it.** An independent review found the assertions unchanged, and ran the test eight times on a loaded machine. It passed each time.
