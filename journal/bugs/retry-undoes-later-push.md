# A repeated push or removal undid a later push

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/repeated-removal-undoes-push`, `client/retry-undoes-later-push`, D6 of the ledger.

**How it showed.** The answer to a removal was lost, and another artist pushed the scene again. The client repeated the removal, and the
scene went. A repeated push took back its name in the same way, and `remove --unused` carried no version at all.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and the clients.

**Cause.** The client met every conflict by taking the new version and asking again. It could not do otherwise, since every election is a
conflict too.

**Fix.** Each change has a key, and etcd has the keys of the last 512 (`SceneChanges`). A repeat of a change that was made succeeds and does
nothing. The client takes a new version only if the leader knows that its change was not made, and otherwise exits 75. `remove --unused` has
a key and a version, and leaves any scene that has changed since.

**Test.** In `tests/system/jobs/test_scene_names.py`, the three tests of `LostAnswers`, each with an election before the repeat. They were seen
to fail without the fix. Also `coordinator.SceneChanges.*` and `client.FarmClient.DoesNotRepeatAChangeThatMayHaveBeenMade`.

**Cost.** Each request of a push or a removal takes one more round trip, to learn the version. etcd has a new record, `scene-changes`, of 4
KB.

**Attempts to break it.** An independent review reran the reproductions, which held. Two artists then made about 1,750 pushes, submits and removals of
five versions at once, while the leader was killed 12 times. No image was another scene's, and no name ended on the wrong scene. The older test
`HttpServer.EveryRequestAndItsAnswerSurviveTheTrip` now calls `ask_once`, and compares all that it did before.
It also took the fix out by hand, and saw its unit tests fail.
Eight pushes by three readers, each with an election in its middle, gave the right name and image. So did twelve animated frames and their retry,
through eight elections.
