# One artist's large shots take all of their room in etcd

**Status:** fixed. **Kind:** a broken promise.

**How it showed.** One artist queued frames of 70,000 lights each until the 64 MB were full. From then on anybody's large shot
was refused, though an artist is to have half of each limit at most.

**Cause.** The room was counted only as a whole.

**Fix.** As with the other limits, an artist is refused once they have as much as is left. A try that is being superseded does not count.

**Test.** `coordinator.JobBoard.OneArtistsShotsTakeOnlyHalfOfTheRoomInEtcd`.
