# Save in `ferry live` replaced what another program had just saved

**Status:** fixed. **Kind:** lost edit. **Reproductions:** its test.

**How it showed.** Two sessions on one shot file saved at once. One's change was gone from the file and from its page, and nothing said so.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The file was last looked at before the new text was written and synced.

**Fix.** It is looked at again after the sync, under a lock on its folder, and Save is refused if it has changed. The next Save has both changes. An editor takes no such lock, so its save could still fall just between that look and the rename.
So Save now exchanges the two files (`RENAME_EXCHANGE`), and looks at the one that came out. It puts that back if it has another text, or if any program has it open for writing, which a lease tells.

**Test.** `live.FileWatcher.ASaveReplacesOnlyATextThatHasBeenSeen`, `NorOneThatIsSavedJustAfterItHasLooked` and `NorOneThatAnEditorIsWritingInPlace`. The last two were seen to fail without the exchange.

**Cost.** One more reading and sync for each Save. A program that keeps the shot open for writing has every Save refused.
NFS has no exchange, so there the gap between the look and the rename remains. To rename the old file aside first would close it, but a render could then find no shot, and so could the artist after a crash.
The kernel gives a lease only to the file's owner, so another's file that is being written in place is not noticed.

**Attempts to break it.** An independent tester reports: Saves with a BOM, CRLF, links, a new file, a rescue and an editor's good or broken save were never falsely refused, and 40 races of two sessions lost nothing, but Save hung while another program had a lock on the folder, which is now fixed.
After the exchange was added, an independent tester raced 480 Saves with an editor that renamed, wrote in place quickly or slowly, or saved behind a link. Of those, 169 were refused. No editor's save was lost, no draft was left, and a program that only read the file stopped nothing.
