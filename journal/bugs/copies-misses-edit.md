# With `--copies`, a replaced file was missed

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/copies-misses-edit`.

**How it showed.** A texture was replaced by another of the same size and modification time. A push with `--copies` exited 0 with
the old scene.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** With that option a summary was stored for good under the path, the size and the modification time alone.

**Fix.** A summary is always stored under the exact stamp of the file that was read. The weaker stamp only lets readers meet and
name a file to each other. Each reader's heartbeat has a hash of all its exact stamps, and what it passes to the others is stored
under that hash too. A reader never stores as its own what it learned from another, and fails if an image that it decodes is not
what another reported.

**Test.** `system.push_identity.Copies`, which was seen to fail without the fix.

**Cost.** With `--copies`, a file is read again if its share falls to another machine. A reader whose copy has changed tells the
others of each of its images again, which may take one more round. Heartbeats are `FerryHb2`.

**Attempts to break it.** An independent review pushed with up to three readers, with and without `--copies`, while two
of four disks were under their reserve or just over it. Each gave the scene of a local bake.
