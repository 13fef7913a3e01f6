# A wrong size in a submit stalled the farm, or killed workers

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/wrong-image-size-stalls-farm`, `security/wrong-size`.

**How it showed.** A job that misstated its sky's size was acknowledged, could never be loaded, and held up other artists. With a size that
was much too small, the sky's holders read it whole and passed their caps.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and security.

**Cause.** Holders vouched for ids alone, and a worker trusted the size in a request to read a blob.

**Fix.** Holders give the sizes of what they vouch for, and a submit that differs is refused. A worker refuses to serve a blob by a wrong
size, and never reports a scene whole if its index misstates one.

**Test.** In `tests/system/jobs/test_scene_names.py`, `Room.test_an_image_is_refused_with_a_size_that_is_not_its_own`. It was seen to fail
without the fix.

**Cost.** The answer to `Vouch` has a new field.

**Attempts to break it.** An independent review reran the reproductions, which held. It also sent about 27,000 random and hostile requests to every
route, with and without tokens, and no node died. Many of them misstated the size of an image or an index.
