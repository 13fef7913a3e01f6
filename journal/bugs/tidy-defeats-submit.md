# A removal between its push and its job made `ferry submit FILE` exit 2

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests.

**How it showed.** Another push took the name of a scene that had just been pushed for a job, and `ferry remove --unused` then removed the scene. The
submit said that the farm held no such scene, as if its file were bad.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Nothing kept a scene with no name between the two requests.

**Fix.** `remove --unused` leaves a scene that was pushed for a job until the job comes, for five minutes at most. That mark is only in the leader's memory, and a scene can
also be removed by its id. So a submit whose scene has gone pushes it again, and exits 75 after five tries.

**Test.** `test_scene_names.LostAnswers.test_a_tidy_leaves_a_scene_that_has_just_been_pushed_for_a_job` and
`test_a_submit_pushes_its_scene_again_if_that_is_removed_before_the_job`, which were seen to fail without the fix.

**Cost.** `remove --unused` may leave the scene of a submit that was refused in the last five minutes.

**Attempts to break it.** An independent review only read the change, and found nothing.
