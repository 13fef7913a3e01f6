# Tokens in a .mtlx file's names are not replaced

**Status:** open. **Kind:** refusal of sound input. **Reproductions:** `public/materialx_file_tokens_called_missing`.

**How it showed.** `paint_[tint].exr` "is missing".

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: of MaterialX's substitutions, `read_elements` and `locate_image` know only the marks of tiles.

**Fix.** None has been tried.

**Test.** `system.usd_materialx_files.Documents.test_a_token_in_a_files_name_is_replaced`, which is marked as expected to fail.
