"""Opens a stage, chooses its variants, loads its payloads and walks its prims."""
