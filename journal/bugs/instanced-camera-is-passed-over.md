# A first camera that is in an instance is passed over

**Status:** not a bug, as to the ranking: USD's default traversal does not enter instances either, and a camera there is likely a prop's. The cut to the default view is fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A later camera is used in its place. If it is the only one, a frame that hides its instance cuts to the default view. So does a frame that hides the payload of an only camera that is itself always hidden.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** Such cameras [count only as a last resort](hidden-camera-is-passed-over.md), and the roster entered neither instances nor what is always hidden.

**Tried, and undone.** 2b61d1e9 ranked a camera alike whether or not its asset was instanced. So an instanced prop that carried a camera for look development, and came before the shot's own, took the shot without a word. d44ac740 and 1e0a95e1 use the shot's own. That was worse than what it mended.

**Fix.** A camera in an instance counts only if the stage has none outside instances, at every frame alike (`Framing.offer` in `shot/camera.py`). It then gives its shutter too. Each prototype is searched once, for the walk, the roster and the search for the shutter. The roster also notes cameras that are always hidden.
A camera under a point instancer, which counted if it was outside payloads, no longer does: it has no place of its own.

**Test.** `system.usd_lasting_defaults.DefaultCamera`. Its three tests of an instanced prop fail with the ranking of 2b61d1e9.

**Cost.** A shot whose own camera is in an instance needs `--camera`, or render settings that name it, if the stage has another outside instances, even a hidden one. Until an instanced camera is found, each instance takes about 6 µs more. If the only cameras outside payloads are instanced, and something moves, the search for the shutter walks the payloads ahead, as for a stage with no camera there; that was not timed.

**Attempts to break it.** The first fix gave the shot to a prop, as above. Of this one, none yet by anyone but its author.
An independent tester reports: A camera in a reference, an instance or an instanced payload ranks alike before and after the shot's own, so an instanced prop's earlier camera now takes a shot that d44ac740 left alone.
