# glTF animation by pointer stands still

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/gltf_pointer_animation_stands_still`.

**How it showed.** With `KHR_animation_pointer`, a node stays at rest in every frame, and the exit is 0. A warning says that "only nodes' transforms" are animated, of a node's transform.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `Animation::Animation` skips a channel that names no node, and only warns.

**Fix.** None has been tried.

**Test.** `system.gltf_pointers.Pointers.test_a_pointer_to_a_nodes_translation_moves_it`, which is marked as expected to fail.
