# An override of a node in a .mtlx file is lost

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/materialx_node_override_lost`.

**How it showed.** A shot swaps a texture, and Ferry draws the old one with no warning.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: USD's plug-in has a loose node at `Materials/NAME/NodeGraphs/NODE`, where artists' tools write overrides. `MaterialWriter` puts it at `Materials/NAME/NODE`, and an `over` that meets no prim is not noticed.

**Fix.** None has been tried.

**Test.** `system.usd_materialx_files.Documents.test_a_node_is_overridden_where_usds_plug_in_puts_it`, which is marked as expected to fail.
