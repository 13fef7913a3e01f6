# `token issue -o farm.json` replaced a local farm's record

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** The manual's command was run in the folder of a farm of `farm up --secure`. `farm down` and `farm up` then exited 2, and the address that etcd had been founded on was gone with the file.

**Found by.** An independent tester of the operator's tools.

**Cause.** A client's farm file and a local farm's record have the same name.

**Fix.** The command exits 2 for a file that `farm up` wrote, and issues no token.

**Test.** `system.operators_slips.SecureLocalFarm`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: It refused the record by a link, a linked folder and a path with two dots.
