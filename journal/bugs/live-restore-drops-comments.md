# Saving after going back to a snapshot deleted newer comments

**Status:** fixed. **Kind:** lost data. **Reproductions:** `client/live-restore-drops-comments`.

**How it showed.** A comment that was typed after a snapshot was gone once the page went back to the snapshot and saved.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** A snapshot brought back its whole old text.

**Fix.** Its values are put into the file's present text, by `set_json_values`, which changes, adds and removes only what differs.

**Test.** `system.live.Files.test_going_back_to_a_snapshot_keeps_the_comments_that_were_typed_since`, which was seen to fail without the fix. Also
`live.WorkingCopy.AnotherFilesCommentsAreTakenWithNoneOfItsValues`.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held. It made 100,000 random documents, full of comments, mean other
random documents, and all came out right. `live.JsonText.AnyTextCanBeMadeToMeanAnyOther` keeps 3,000 of them.
