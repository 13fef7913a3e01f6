# A graph's input with `defaultgeomprop` in a .mtlx file is zero

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/materialx_graph_default_uv_is_zero`.

**How it showed.** A pattern is one colour, with no warning. MaterialX's own sample of this is a black ball.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `MaterialWriter._write_port` has no case for it.

**Fix.** None has been tried.

**Test.** `system.usd_materialx_files.Documents.test_a_graphs_input_has_its_default_property`, which is marked as expected to fail.
