# In a bucket that has no conditional writes, a late write is undone only while the next leader lives

**Status:** open. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** The bucket held a put while its leader was killed. A later sequence wrote the file, and was `done`. The next leader was killed too, and the put then replaced the file for good.

**Found by.** The developer of [the repair](late-write-replaces-a-later-file.md).

**Cause.** The server has the whole request, and carries it out when it pleases, whatever the object then is. The file to put back is only in the next leader's temporary folder. That leader keeps 128 such files and 4 GB at most.

**Fix.** None. Any request that can make a file appear can be the late one, and only the server can refuse it. To wait until no request can be valid would stop the path for 15 minutes after each election, on every server, since nothing shows that a server ignores conditions.
A server with conditional writes is fenced. Submitting the later sequence again mends the file.

**Test.** `system.last_writer.InABucket.test_but_not_if_the_next_leader_dies_too`, which is marked as expected to fail.

**Cost.** None.
