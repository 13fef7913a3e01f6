# A scene named with another's id left a record that killed every leader

**Status:** fixed. **Kind:** crash. **Reproductions:** `coordinator/name-like-an-id-kills-leaders`.

**How it showed.** Scene B had scene A's id as its name, and A was removed during a submit. The job was recorded with a scene that etcd
lacked, and every leader died of it.

**Found by.** The independent review of 50a9a74 that covered the coordinator.

**Cause.** `JobBoard::add` pinned the scene through a look-up that fell back to names.

**Fix.** A name is resolved once, as a request arrives, and all later steps go by id alone. A name that looks like an id is refused.

**Test.** In `tests/system/jobs/test_scene_names.py`, `Names.test_a_name_is_never_an_id_though_a_file_may_be_called_like_one`. It was seen to
fail without the fix. Also `coordinator.SceneLibrary.AnIdIsNeverTakenForAName`.

**Cost.** A file that is called by 32 hexadecimal digits is pushed as `scene-` and those digits. Such names that a farm has already still
work.

**Attempts to break it.** An independent review reran the reproduction, which held. It also sent about 27,000 random and hostile requests to every
route, with and without tokens, and no node died.
It also took the fix out by hand, and saw its unit tests fail.
