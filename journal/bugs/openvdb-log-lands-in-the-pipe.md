# Sound OpenVDB files were refused, or ran the client out of memory

**Status:** fixed. **Kind:** crash, and refusal of ordinary input. **Reproductions:** `specs/vdb-from-openvdb-13`, `specs/vdb-two-grids-of-one-name`, `specs/vdb-shared-tree-called-damaged`.

**How it showed.** Any file of OpenVDB 13, or one with two grids of a name, gave exit 1. In a package `fieldIndex` found nothing. A grid that shared its tree was "damaged".

**Found by.** An independent tester of outside definitions.

**Cause.** The library logs its warnings to the standard output, which was `ferry-vdb`'s pipe, and Ferry sized a vector from that text. A package's grids were found by other code than a file's. OpenVDB does not renew the count of voxels of a grid that shares a tree.

**Fix.** The pipe is moved off the standard output, and its sizes are checked. One function finds a grid. A shared tree is checked against the count of its first grid. The `HalfGrid` of OpenVDB 13 is read too, and a later format is refused by its number. A file that changes while it is read is an error.

**Test.** `system.usd_grid_files.GridFiles`, whose five tests were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).
