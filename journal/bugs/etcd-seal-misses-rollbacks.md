# The seal took a disk that had gone back in time for a good one

**Status:** fixed. **Kind:** lost data. **Reproductions:** D2 of `known/ledger.md`.

**How it showed.** One member lagged, a job was acknowledged, and the other two stopped. One of them came back with its log as it
had been, under the same inodes. It elected the laggard, and the job was gone. Before Linux 6.8, a disk that is rolled back and
mounted again looks just so. So did the member's own earlier folder, renamed back.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** All of the seal's evidence was on the disk, or was a mount id that such kernels reuse.

**Fix.** A warden beside etcd follows its log, and keeps its end in `/dev/shm` as a watermark. A member whose log ends before its
watermark is not sealed. This needs nothing of the kernel or the file system. A virtual machine that is put back with its memory
cannot be noticed from within, by any means.

**Test.** Both tests of `system.etcd_recovery.RolledBack`, which were seen to fail without the fix. They put the files back in
place; no kernel before 6.8 was run.

**Cost.** One more process for each member, and a small file in `/dev/shm`. A member that was started by an older version
has neither until it is restarted.

**Attempts to break it.** An independent review put a member back to an old copy, alone and after a kill of the whole farm, killed
and froze the warden alone, and made a farm again in a folder that had been deleted. It killed and restarted one member 40 times
at random moments, and ran a farm from a bundle. No job that it looked for was missing, no good disk was set aside, and `farm
down` left no process. It read the systemd unit and the Slurm script, which allow the second process and `/dev/shm`, but ran
neither. It found that [a frozen warden kept the ports](frozen-warden-keeps-ports.md). Members in containers with the same path
and one `/dev/shm` would also have shared a watermark, so its name now includes the member's. And watermarks piled up until a
reboot. `farm down` must leave them, since they guard a stopped disk, so each gate now erases those whose folders are gone and
which are a day old. `cli.Watermark` tests both.
