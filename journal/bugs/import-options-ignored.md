# `--camera`, `--variant` and `--time` were ignored for a baked scene

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/import-options-ignored`.

**How it showed.** `ferry submit car --camera /close` exited 0 with the other camera's picture. So did `render` of a baked folder.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** The options went only to an importer, and an importer ignored those that its format lacks.

**Fix.** Every command that takes them first calls `check_import_options`, which refuses an option that the scene cannot honour. That includes
`--camera` for a pbrt or glTF file.

**Test.** `system.render.Errors.test_an_option_of_importing_that_would_be_ignored_is_refused`, which was seen to fail without the fix.

**Cost.** A script that passed such an option to no effect now gets exit 2.

**Attempts to break it.** An independent review read the change and reran a reproduction, which held.
