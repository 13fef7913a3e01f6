# The kernel's socket buffers have no bound in total

**Status:** fixed. **Kind:** crash. **Reproductions:** C2 of `known/ledger.md`.

**How it showed.** No worker has been seen to die of it. In a test, a node with 8 MB for sockets held more than that in the kernel,
both when 500 peers stopped reading, and when its own loop stood still while 500 peers wrote to it.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** Each link's buffers are sized for 128 links each way, and a worker may have more. Its reserve for TLS is for 400 links.

**Fix.** `SendQueues` holds all outgoing links together to half of the budget, plus 8 KB each, so that stalled links cannot stop the
others. `ReceiveBuffers` does the same for incoming links. Each begins with a small buffer, and gets a full one when it has much to carry,
while half of the budget lasts. No buffer shrinks, so the kernel never drops what it had offered room for. The reserve for TLS is still
an estimate.

**Test.** `net.SocketBuffers.StalledPeersTakeOnlySoMuchOfASendersMemoryAndStopNoOtherLink`,
`ANodeWhoseLoopIsStalledHoldsOnlySoMuchOfWhatItIsSent` and `BusyLinksGetFullBuffersOnlyWhileThereIsRoomAndAllCarryEverything`. All were
seen to fail without their fixes.

**Cost.** While more than 128 links are full at once, the others are slower, until the stalled ones are broken after 4 s. A worker of 96 MB
has full buffers for about 170 busy incoming links, and on loopback any more carry about 60 MB/s each, in place of 450. A node of under about
5 GB, and any coordinator, has a TCP window of 64 KB at most, which was 128 KB or more, and is sent packets of 2 KB at most. That was [a bug of its own](links-keep-small-packets.md).

One run of each on a busy machine, with a harbor of 200 MB, showed no stalls and no packet dropped for lack of room. On 200 workers of 96 MB a
push took 6.8 s and a frame 24.5 s, against 8.5 and 40.8 before. On 8 of 128 MB they took 3.6 and 9.8 s, against 4.0 and 7.8, in 2.5 times as
many packets. Links to workers of 16 GB keep their large windows.

**Attempts to break it.** An independent review pushed and rendered a harbor of 60 MB on farms with secrets, through a relay that
delayed and dropped packets: 6 and 40 small workers, MTUs of 1,500 to 65,535, round trips of 0.5 to 5 ms, and losses of up to 5%. Every image was
right, no link timed out, and the kernel dropped nothing for lack of room. On 6 workers a push took 1.2 to 1.4 times as long as at b4660598,
and a frame 1.3 to 1.9 times, in one run of each on a busy machine. On 40 neither was slower. The test that lost its mark of a known bug asserts
the same bound as before.
