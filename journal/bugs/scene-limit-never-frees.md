# 1,024 animated frames closed the farm to new scenes for good

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/scene-limit-never-frees`, `client/sequence-fills-farm`, D9 of the ledger.

**How it showed.** Each frame is a scene, which its finished job keeps. After 1,024 of them every push exited 2, long after the images' time
was over.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and the clients.

**Cause.** Jobs expired only for want of room for jobs and images, and never for want of room for scenes.

**Fix.** When the library or the disks are half full, jobs that are past their time expire if they alone keep a scene that would otherwise
leave (`SceneLibrary::jobs_in_the_way`). A full library refuses with 75.

**Test.** In `tests/system/jobs/test_scene_names.py`, `Room.test_a_full_library_refuses_for_now_and_old_jobs_give_way`, which runs the rule for a
crowd on a real farm, and `coordinator.SceneLibrary.TheOldestJobsThatArePastTheirTimeGiveWayInACrowd`. They need the fix's own option and
function, so only the reproductions were run without it.

**Cost.** An image that is past `keep-images` may go sooner, if its scene has no name.

**Attempts to break it.** An independent review took the fix out by hand, and saw its unit test fail. It did not rerun the reproductions.
