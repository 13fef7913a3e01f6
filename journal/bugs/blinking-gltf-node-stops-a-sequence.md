# A shot that named what a glTF pointer hides stopped the sequence

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `break-pictures/blinking_gltf_node_stops_a_sequence`.

**How it showed.** The command exited 2 at the frame that hid the node or the light.

**Found by.** An independent tester of the importers' fixes.

**Cause.** The roster knew neither animated visibility nor lights.

**Fix.** It lists all that some frame shows, and a light's id is chosen among all those lights.

**Test.** `system.gltf_bystanders.Bystanders.test_a_shot_may_name_what_a_pointer_hides`.

**Cost.** A node that blinks is baked apart from the still set. One that travels, and is hidden at rest, has no box in the roster.

**Attempts to break it.** An independent tester reports: A shot that named an object, a material and a light under a parent that is hidden at the first frame rendered both frames, with a group, an intensity or a position for the light.
