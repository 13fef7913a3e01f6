# A first camera that is in an instance is passed over

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A later camera is used in its place. If it is the only one, a frame that hides its instance cuts to the default view. So does a frame that hides the payload of an only camera that is itself always hidden.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** Such cameras [count only as a last resort](hidden-camera-is-passed-over.md), and the roster enters neither instances nor what is always hidden.

**Fix.** A camera ranks alike whether or not its asset is instanced (`shot/camera_search.py`). Each prototype is searched once, for the walk, the roster and the search for the shutter. The roster also notes cameras that are always hidden.
A camera under a point instancer, which counted if it was outside payloads, no longer does: it has no place of its own.

**Test.** `system.usd_lasting_defaults.DefaultCamera`.

**Cost.** An instanced asset that carries a camera, and comes before the shot's own, now takes the shot, as a referenced one always did. Such a stage needs `--camera`, or render settings that name one. Until a camera is found, each instance takes about 6 µs more.

**Attempts to break it.** None yet by anyone but its author.
