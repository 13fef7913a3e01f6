# `--supersede` cancelled the frame of another file of the same name

**Status:** fixed. **Kind:** lost work. **Reproductions:** `client/supersede_cancels_another_shot`.

**How it showed.** `sh020/lighting.usda` cancelled `sh010/lighting.usda`, and one `--camera` or `--time` another.

**Found by.** An independent tester of the clients.

**Cause.** A job knew its scene only by name, which is the file's stem.

**Fix.** A job that comes as a file records the hash of its path and options, and two such jobs are compared by that. The same scene under the same name counts too, since a tester of this fix found that a link to the folder hid the last try. An edit together with another path still does.

**Test.** `scene_names.Names`.

**Cost.** Ten bytes in such a job's record.

**Attempts to break it.** An independent tester reports: Repeats with a request key cancelled nothing more, but another --time of a still file with a keyed shot was cancelled (supersede-cancels-another-time).
