# A volume's material in a .mtlx file is lost

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/materialx_volume_material_lost`.

**How it showed.** A fire is grey smoke. A warning says that its material is none, and the exit is 0.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `convert` in `composition/materialx_layers.py` takes only `surfacematerial`.

**Fix.** None has been tried.

**Test.** `system.usd_materialx_files.Documents.test_a_volume_may_have_its_material_in_a_file`, which is marked as expected to fail.
