# An artist could put her own texture into another's push

**Status:** fixed. **Kind:** security. **Reproductions:** `security/forged-summary`.

**How it showed.** Ann stored her texture's summary under the key of a shared file. Bob's push then read nothing, and gave a scene
with her texture.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** All artists shared one space of keys for summaries, readers' heartbeats and notices, and receipts. A receipt's key
rests on a sum of hashes, which no choice of hash makes safe. Rounds and bakes were also named by the client alone.

**Fix.** `sign` hashes the token's name into every key of the summary cache, every key that is searched for, and the numbers of
bakes and rounds. A worker does the same to the key of a receipt.

**Test.** `system.push_identity.Artists`, which was seen to fail without the fix, and
`coordinator.Signing.GivesEachArtistKeysAndRoundsThatNoOtherCanName`.

**Cost.** On a farm with tokens, each person's first push of a scene reads, sends and bakes all of it, though another has pushed
it. The blobs are still stored once. The readers of one push need one person's token. `BakeWork` has a new field, `artist`.

**Attempts to break it.** An independent review reran the reproduction, which holds. It tried nothing more.
