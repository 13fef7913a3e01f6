# A backup's hard link stopped a sequence

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A texture has one name in a folder for each frame. In mid-sequence those files were given a hard link, or another mode, and the next frame exited 2, saying that its file had changed.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** [A new file of a known name](sequence-takes-up-a-new-layer.md) was told by the time of its status, which those change too.

**Fix.** Its folder must have changed as well, as it does when a file is made or moved there.

**Test.** `base.SourceVersions.OnlyAChangeToWhatWasReadEndsASequence`. The rule [has since been replaced](../one-version.md), and a file that has yet to be read may now change freely.

**Cost.** None. `chmod -R`, or a link in the same folder, changes that too, and still stops such a sequence.

**Attempts to break it.** An independent tester found that the new rule had brought this back for a cache of 300 MB, which has no digest. A new count of links, mode or owner now explains such a file's new status (`base.SourceVersions.AFileOfAnySizeMayBeLinkedButNotEditedUnderItsOldTime`).
