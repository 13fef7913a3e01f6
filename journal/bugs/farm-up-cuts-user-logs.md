# `farm up --dir` cut a user's logs

**Status:** fixed. **Kind:** lost data. **Reproductions:** `client/farm-up-cuts-user-logs`.

**How it showed.** In a project's folder, logs/simulation.log was cut from 42 MB to 4, and a file named `lock` was emptied.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** Every `*.log` was rotated, and a lock file was opened with truncation.

**Fix.** Only the logs of etcd members, coordinators and workers are rotated, and a lock file is never written.

**Test.** `system.local_farm.UpAndDown.test_a_users_own_files_in_the_folder_stay_whole`, which was seen to fail without the fix.

**Cost.** `--rotate-logs` leaves alone any log whose name does not begin with its node's role.

**Attempts to break it.** An independent review reran the reproduction, which held. A user's farm.json is refused and stays whole, and so do files in
secrets/ and worker-0/blobs/. A worker still empties its own folder worker-0/incoming/.
