# A .mtlx file's images are not looked for on the search path

**Status:** open. **Kind:** refusal of sound input. **Reproductions:** `public/materialx_image_on_search_path_missing`.

**How it showed.** An image under `PXR_AR_DEFAULT_SEARCH_PATH` is called missing. The same name works in a USD shader.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `read_elements` makes each name absolute, beside the file, before the resolver sees it.

**Fix.** None has been tried.

**Test.** `system.usd_materialx_files.Documents.test_an_image_is_looked_for_on_the_search_path`, which is marked as expected to fail.
