# Blender's add-on rendered some everyday scenes wrongly, with no word

**Status:** fixed. **Kind:** wrong picture.

**How it showed.** Of 41 small scenes, 10 differed from Cycles. A surface with no material was too dark. A collection's holdout, ray visibility within an instance, a lamp's spread, nodes and ray visibility,
the world's ray visibility, and a material's volume or holdout were ignored. A scene with no light got Ferry's default lights. A shader node that the exporter cannot write was lost, and a muted one took effect. No release had this.

**Found by.** An independent tester, who compared each scene with Cycles. The add-on's author found the faults of shader nodes, by [exporting each type](../blender-add-on.md#which-shader-nodes-are-exported).

**Cause.** Blender's exporter drops these, and the add-on looked only at the flags of objects outside instances. The exporter also ignores that a node is muted.

**Fix.** The add-on gives the export Blender's default colour, keeps a dark scene dark, links around muted nodes while it exports, and refuses the rest by name.
It refuses every shader node that feeds a material's output unless the node is known to be exported.

**Test.** `test_a_bare_floor_and_a_scene_with_no_light_are_as_in_cycles`, `test_each_thing_that_the_exporter_drops_is_named`, `test_a_lost_shader_node_is_named_only_if_it_feeds_the_output` and
`test_a_muted_shader_node_has_no_effect_and_keeps_its_links` of `system.blender_addon.Addon`. All were seen to fail without the fix.

**Cost.** The add-on visits every instance twice for each frame, and walks the nodes of each material in use.

**Attempts to break it.** The tester who found it ran the eleven scenes again, with five others. Each was like Cycles' picture or was refused by name. Cycles' own film exposure was ignored, which is [another bug](blender-add-on-drops-secondary-settings.md).
Another tester rendered three frames from the add-on while a worker and the leader were killed and a worker was paused. They equalled those of a calm farm in every bit, and `ferry verify` passed each job.
