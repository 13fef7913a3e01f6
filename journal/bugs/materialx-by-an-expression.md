# A reference to a MaterialX file by a variable expression was an error

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A reference to `${PAINT}.mtlx` could not be opened.

**Found by.** An independent tester of the clients and the importers, as a lead.

**Cause.** Such files were known by how their written paths end, and an expression ends in a quotation mark.

**Fix.** It is evaluated with the variables of each stack of layers that uses it. It is replaced by another expression, so users of one layer may choose different files.

**Test.** `system.usd_paths.Paths.test_each_user_of_a_layer_gets_the_materialx_file_that_its_variables_name`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
