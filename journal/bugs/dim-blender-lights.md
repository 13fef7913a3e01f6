# Dim lights in Blender's glTF files were 683 times too bright

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/dim-blender-lights`.

**How it showed.** A lamp of 1 W was 68 times as bright as one of 10 W.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** Ferry guessed from the brightest light whether Blender had multiplied them.

**Fix.** The exporter's mode is told from the digits of its numbers, and not from their size. Blender keeps a lamp's power as a float and converts it in
doubles, so only undoing the right conversion gives a float again. Ferry divides unless every light fits a mode that does not multiply and some light
does not fit Standard. Either way it warns.

**Test.** `import.GltfShot.BlendersLumensAreTurnedBackIntoWatts` and `BlendersOtherLightingModesAreToldByTheirNumbers`, which were seen to fail without
the fix.

**Cost.** Some numbers fit both, such as a Unitless lamp of exactly 683 W, and are taken as Standard. If every intensity in one of Blender's files has
been replaced by a round number, they are taken as they are.

**Attempts to break it.** An independent review exported five lamps in each of Blender 3.4.1's three modes. The first fix, which always divided, had made
nine of the ten that were not Standard 683 times dimmer than before. Now Standard and Unitless give the same light, and Raw keeps its numbers.
