# A viewer could run the leader out of memory

**Status:** fixed. **Kind:** crash. **Reproductions:** `security/viewer-swells-leader`.

**How it showed.** A viewer asked 900 times at once for a description of 3 MB, and the leader passed 1 GB.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** A request was weighed by its body. Its answer waited for a helper, and counted for nothing. Each request for an index
that was not at hand also read its own copy.

**Fix.** Large answers that wait are counted in bytes, in the 256 MB of the requests being served. One client may take three
quarters of what the rest leaves. One that finds no room is dropped for a 503, which clients repeat. The indices being read are bounded in the same way.

**Test.** `net.WebServer.DropsLargeAnswersThatPileUpAndLeavesRoomForOtherClients`, and `DropsNoAnswerOfAClientThatFillsTwoThirdsOfTheRoom`.

**Cost.** A client that floods the leader with large reads must repeat some.

**Attempts to break it.** The first fix gave a client only 64 MB. An independent review found that on a loaded machine this refused an
ordinary crowd, which fetched 60 answers of 2.9 MB at a time, so `test_a_crowd_fetching_one_image_keeps_its_keeper_under_the_cap` failed now and
then. The answers now share the requests' room, which also lowers the most that the server holds. That test is unchanged.

A second independent review asked a gateway for 64 large tile states at a time. Twenty such requests took it to 1,032
MB, and 150 past 2.5 GB, because answers that were still being gathered counted for nothing. They now have 192 MB, in
the order in which they began, and the rest get a 503. A gathering stops when its client has been turned away. An answer
in JSON weighs double, and the first band counts the index that it loads. The same floods, and eight readers who fetch
49 MB again and again, now take it to 775 MB, and no probe of the leader was refused. Those readers had to repeat three
requests in ten. Eight `ferry wait`s of that image at once passed with a first version of this bound.
`coordinator.GatewayTest.DropsLargeAnswersThatPileUpButNotTheFirst` and the first test above were seen to fail without
their fixes.
