# Blender's add-on ignored what was muted in the world

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** `clients/blender_ignores_muted_nodes_of_the_world`.

**How it showed.** A muted panorama, Mapping, Background or link was rendered as if it were active.

**Found by.** An independent tester of the clients.

**Cause.** Links were led around muted nodes only in materials and groups, and a muted link was never cut.

**Fix.** Both are done in every tree while the scene is exported. Three cases beside it were wrong too. A world whose output has no link exports no light, so a scene with no lamp got Ferry's default lights, and is now dark. A muted node that gives zero, and a Mapping with a fixed vector, cannot be exported, and are refused.

**Test.** `test_blender_addon.Addon.test_what_is_muted_in_the_world_has_no_effect_and_stays_muted`.

**Cost.** None.
