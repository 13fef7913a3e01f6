# A viewer could run the leader out of memory

**Status:** fixed. **Kind:** crash. **Reproductions:** `security/viewer-swells-leader`.

**How it showed.** A viewer asked 900 times at once for a description of 3 MB, and the leader passed 1 GB.

**Cause.** A request was weighed by its body. Its answer waited for a helper, and counted for nothing. Each request for an index
that was not at hand also read its own copy.

**Fix.** Large answers that wait are counted in bytes, up to 128 MB, of which a client may take more only while it has less than
is left. One that finds no room is dropped for a 503, which clients repeat. The indices being read are bounded in the same way.

**Test.** `net.WebServer.DropsLargeAnswersThatPileUpAndLeavesRoomForOtherClients`.

**Cost.** A client that floods the leader with large reads must repeat some.

**Attempts to break it.** None yet.
