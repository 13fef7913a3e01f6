# Reads of tiles were bounded by their number, and not their bytes

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `worker/tile-reads-too-big`.

**How it showed.** A band of a frame with every AOV was refused every time, and keepers with a cap of 96 MB peaked at
130 MB.

**Found by.** The independent review of 50a9a74 that covered the worker.

**Cause.** `FilmKeeper` held up to 127 states of any size, and put 64 in one message, which was then too big to send.

**Fix.** A keeper answers for as many of the tiles as fit in 1 to 4 MB, by its budget, and says how many are left. It
has two such answers in hand at most. The gateway and a fetching keeper ask again for the rest, and that does not count
as a failed try.

**Test.** `worker.FilmKeeperTest.AnswersForAFewLargeStatesAndSaysHowManyAreLeft` and
`coordinator.GatewayTest.AsksAgainForAsLongAsAKeeperGivesSomeAndHasMore`, which do not build without the fix.

**Cost.** Large tiles take more round trips to fetch. The answer to `ReadTiles` has a new field.

**Attempts to break it.** An independent review saw both tests fail with the fix undone. Keepers with a cap of 256 MB
stayed under 70 MB in a flood of 150 such reads, but the gateway did not stay under its own: see
[viewer-swells-leader](viewer-swells-leader.md). The older test of `FilmKeeper` only moved to a fixture.
