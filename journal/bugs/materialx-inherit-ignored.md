# `inherit` in a .mtlx file is ignored

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/materialx_inherit_ignored`.

**How it showed.** A shader that inherits red is grey, with no warning.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `MaterialWriter` never reads `inherit`.

**Fix.** None has been tried.

**Test.** `system.usd_materialx_files.Documents.test_a_shader_has_the_inputs_that_it_inherits`, which is marked as expected to fail.
