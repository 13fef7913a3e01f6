# A name's new scene was rendered with its removed scene's camera and lights

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `promises/new_scene_gets_the_removed_scenes_shot`.

**How it showed.** A name was removed, and pushed again while a submit with a fresh request key was on its way. The image was that of neither scene.

**Found by.** An independent tester of the promises.

**Cause.** For a retry's sake the client took the removed scene's shot and sent the name, trusting that it would go on meaning nothing.

**Fix.** The request says `name_was_removed`, and the leader then only looks for the job that it repeats. A new job is refused, as it would have been a moment earlier.

**Test.** `scene_names.LostAnswers`.

**Cost.** None that can be measured.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
