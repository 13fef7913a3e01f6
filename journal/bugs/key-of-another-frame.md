# A request key gave the image of another scene or shot

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `coordinator/one-key-two-frames`, `client/key-ignores-scene`, `promises/key-of-another-scene`.

**How it showed.** A frame that was submitted again with its key, after an edit to the scene, exited 0 with the old picture. Two submits
with one key and different seeds, made together, were acknowledged as one job.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and the clients and the promises.

**Cause.** Only the shot was compared, and only with a job that was already on the board. The later steps of a submit took any job that had
the key.

**Fix.** `JobBoard::twin_of` is the one place where a key is matched. It compares the scene, the shot, the job that is refined, its samples
and `transient`, also with jobs that are being recorded, and refuses a difference.

**Test.** In `tests/system/jobs/test_scene_names.py`, `RequestKeys.test_a_key_is_refused_with_another_scene` and
`test_a_key_is_one_frame_even_in_a_race`. They were seen to fail without the fix.

**Cost.** A retry that gives a name is refused if the name has come to mean another scene. A pipeline should give the id, as
docs/pipeline.md says.

**Attempts to break it.** An independent review reran the reproductions, which held. A source file got the same id on two farms of different sizes, so
a retry by file keeps its key. It also sent about 27,000 random and hostile requests to every route, with and without tokens, and no node died.
A later tester checked cba3b3bd, by which a key is taken again when the scene is named and not its file. The name and a renamed copy of the file each gave the first job, and the name did so after an election too.
Another seed, limit of bounces, layer or form of file was refused, and so was a refinement's key. That commit does not cover a sequence: its key is refused with exit 2 if the source is given by another name.
