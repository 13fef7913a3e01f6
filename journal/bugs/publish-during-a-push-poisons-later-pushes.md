# A publish during one push gave every later push the old version

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/publish_during_a_push_poisons_every_later_push`, `clients/tile_written_during_a_push_is_missing_for_good`.

**How it showed.** A `latest` link behind another link moved, or a UDIM tile was exported, while a push read the stage. That push exited 0, and every later one gave the old asset, or lacked the tile.
If the push was an operator's, every artist got the old one.

**Found by.** An independent tester of the clients.

**Cause.** A memo's key was made after the reading, from a second look at the files, tiles and search paths. So the memo had the old records under the new version's key.
The check for changes looked only at the steps of a path as it was written, and only at layers.

**Fix.** A reading notes what it in fact found under each name, and the memo holds only while the same search gives that answer (`composition/searches.py`). A file's stamp and its check come from one look,
which follows every link, and covers images and grids too (`composition/stamps.py`). A version that is in doubt gets no memo. [The design](../memos-of-what-was-read.md) has the rules.
Memos are kept by build, so this release never sees those of an earlier one.

**Test.** `system.usd_stale_memos.DuringAPush`, whose seven cases were each seen to fail without the fix, and `system.usd_blind_edits.DuringPushes`. `system.usd_stale_memos.Means` shows that another build takes no memo.

**Cost.** An image or a grid that is saved while the translator runs now fails the command, as a layer does. The design has the times.
