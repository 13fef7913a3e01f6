# What an importer could not render ended in exit 0

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/missing_texture_exits_0`, `public/pbrt_colour_space_ignored`, `public/gltf_vertex_colour_dropped`.

**How it showed.** A missing texture gave a grey wall, and a missing dome image a white sky. A pbrt light in ACES2065-1 had a red of 0.357 for 0.6. A glTF mesh with
a texture lost its vertex colours. Each exited 0, with one warning that the baked scene forgot.

**Found by.** Retrying other renderers' public reports on 289be607.

**Cause.** `Warnings` had one level, and kept each text once.

**Fix.** What changes the picture is [refused by kind](../refusing-wrong-pictures.md). `ColorSpace` is part of pbrt's graphics state, and vertex colours take a mesh's second set of UVs.

**Test.** `system.allow`, `PbrtUnsupported`, `Warnings`, and `GltfMaterial.WhatWouldLookDifferentIsCountedByKind`.

**Cost.** A script that relied on exit 0 needs `--allow`. A glTF primitive's vertex colours are read at every push.
