# Dim lights in Blender's glTF files were 683 times too bright

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/dim-blender-lights`.

**How it showed.** A lamp of 1 W was 68 times as bright as one of 10 W.

**Cause.** Ferry guessed from the brightest light whether Blender had multiplied them.

**Fix.** It always divides, as the guide says, and warns that it does.

**Test.** `import.GltfShot.BlendersLumensAreTurnedBackIntoWatts`, which was seen to fail without the fix.

**Cost.** A file from the exporter's other lighting modes is 683 times too dim, with that warning. Nothing in a file tells the modes apart.

**Attempts to break it.** None yet.
