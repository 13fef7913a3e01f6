# A dead leader's write can replace a later file in a bucket that has no conditional writes

**Status:** open. **Kind:** lost data. **Reproductions:** `operator/deposed_leaders_put_replaces_a_later_file`.

**How it showed.** The bucket held a put while its leader was killed. A later sequence wrote the file, and was `done`. The put then replaced it.

**Found by.** The tester of the operator's tools.

**Cause.** The server has the whole request, and carries it out when it pleases, whatever the object then is.

**Fix.** None for such a server. Any request that can make a file appear can be the late one, and only the server can refuse it. To wait for it would stop the path for ever, since a new leader cannot tell a late request from a lost one.
A server with conditional writes [is fenced](late-write-replaces-a-later-file.md). Submitting the later sequence again mends the file.

**Test.** `system.last_writer.InABucket.test_nor_on_a_server_that_ignores_conditions`, which is marked as expected to fail.

**Cost.** None.
