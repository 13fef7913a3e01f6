# An OpenVDB file with no grids stopped a sequence

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** The first frame of a simulation, which holds nothing, exited 2 for lack of the grid `density`.

**Found by.** An independent tester of the clients and the importers, as a lead.

**Cause.** It was taken for a file in which a name is misspelt.

**Fix.** Each field of a file with no grids at all is empty, and lies on the voxels of any field that is read with it. A file that has other grids is still an error.

**Test.** `system.usd_grid_files.GridFiles.test_a_file_with_no_grids_is_empty`, and the one after it.

**Cost.** None.

**Attempts to break it.** An independent tester reports: An empty file in mid-sequence rendered, sharp and blurred, and a file cut at eleven places in its header was always refused.
