# A glTF camera under a hidden node was passed over

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** The frame was seen through the next camera, or a default one. `KHR_node_visibility` says that it does not affect cameras.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The camera was looked for among the nodes that are shown.

**Fix.** It is looked for among all the nodes of the scene.

**Test.** `import.GltfShot.AHiddenNodeStillHasItsCamera`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried a camera under a hidden and moved parent, before a shown one, and cameras that are in no scene. Each time the right one was used.
