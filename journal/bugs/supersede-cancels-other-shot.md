# `--supersede` cancelled the job of another shot file

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `client/supersede-cancels-other-shot`.

**How it showed.** Two shot files whose names began with the same 50 characters were taken for one.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** The name was cut to 50 characters before it was compared.

**Fix.** Up to 190 bytes are kept. A name that is cut or altered ends with a hash of the whole.

**Test.** In `tests/system/jobs/test_scene_names.py`, `Names.test_a_try_supersedes_only_one_from_the_same_shot_file`. It was seen to fail without
the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held. A file's name with a control character also held.
