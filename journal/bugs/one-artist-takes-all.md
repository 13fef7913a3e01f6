# One artist could use up every name, scene or disk

**Status:** fixed. **Kind:** security. **Reproductions:** S3 of the ledger.

**How it showed.** Nothing limited an artist's share, so one token could have every other artist's pushes refused.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** Only jobs were shared out.

**Fix.** An artist may take more names, scenes, leader's memory or disk only while holding less than twice what is free (`scene_limits.h`).
The same rule bounds what they have uploaded or had baked that no scene or job claims (`UnclaimedBlobs`). One scene may take nine tenths of
the free disk. The shares of the disks are estimates: a blob is charged to the scene that first brought it, and to nobody once that scene
has gone. A new leader counts strays afresh, and a bake's chunks of source are not counted.

**Test.** `coordinator.SceneLimits.*`, and
`OthersScenes.test_an_artist_cannot_upload_what_would_fill_the_disks` in `tests/system/jobs/test_scene_names.py`, which was seen to fail without
the fix.

**Cost.** With tokens, one artist has 683 scenes at most, and so that many animated frames in an hour. `GatewayQuery` and `NoteBaked` have a
new field.

**Attempts to break it.** An independent review showed that the gaps named above let an artist fill the disks. They are [a bug of
their own](artists-share-has-gaps.md), whose fix replaced `UnclaimedBlobs` and the estimates.
It also took the fix out by hand, and saw its unit tests fail.
