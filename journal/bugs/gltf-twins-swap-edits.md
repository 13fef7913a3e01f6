# A glTF twin's edit went to another lamp

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `break-shots/gltf_twins_swap_edits`.

**How it showed.** After a node was added before three lamps of one name, a print's edit of one changed its neighbour, with exit 0.

**Found by.** An independent tester of the fixes to shots.

**Cause.** The id was the node's index.

**Fix.** It is a hash of the node's name. If that does not tell the twins apart, the node's pose with no animation is hashed too.

**Test.** `test_a_twins_edit_stays_with_it_when_nodes_are_added_and_reordered` in `test_changed_sources.py`.

**Cost.** A twin whose node is renamed, or is moved and has no name of its own, is a new light, so a print's edit of it lapses.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
