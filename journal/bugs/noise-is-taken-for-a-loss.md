# A stranger's noise was taken for lost rays

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `system.farm_hostile.OpenFarmUnderSiege`, with a worker frozen for 1.6 s in mid-frame.

**How it showed.** The test of a siege failed once in five runs, during a stall of the disk: paths had been traced twice, though no ray was lost.

**Found by.** A run of that test, during the check of the promises.

**Cause.** On an open farm, well-framed noise failed its checksum as a damaged message does. The worker then reported a loss, which made every
attempt suspect, so each was given up after 1 s of silence and not 12 s.

**Fix.** A connection whose first message fails its checksum is closed, and the message is not passed on. If a real peer sent it, that peer
finds its link broken and reports the loss, as it does for any damage on a farm with secrets.

**Test.** `protocol.EndpointTest.AStrangersNoiseIsNoSignOfALoss` and `APeerWhoseFirstMessageIsDamagedLearnsOfTheLossAndIsHeardAfterwards`, which were seen
to fail without the fix. So did the siege with a frozen worker.
`DropsAMessageThatWasDamagedAnywhere` now sends each message whole before its damaged copies as well as after them.

**Cost.** The first message of each connection is hashed twice. If it is damaged, the messages that wait behind it are lost too.

**Attempts to break it.** An independent tester read the change and every sender of messages, and ran the siege once more. Nothing broke, and no new attack was
made.
