# What `ferry live` watches, and where it keeps unsaved work

**Topic:** Clients and operations. **Question:** How does `ferry live` learn that any file of its source has changed, and lose no edit when it dies or the farm is silent? **Answer:** It polls the list of files that sequences already keep, reads sources outside the session's lock, and writes each change to a locked hidden file. **Key number:** Watching 5,000 files takes about 5% of a core, and keeping a change on disk about 1 ms.

**Date:** 2027-01-10. **Status:** in use.

**The problem.** Trials of 98a71f27 found that `ferry live` [watched only the root layer](bugs/live-misses-a-sublayer.md), that [a silent farm held up edits](bugs/live-final-holds-up-edits.md), and that
[a kill lost them](bugs/live-killed-loses-edits.md). Only the chosen options were built, and the choices were made by argument.

## Which files

| Option | For | Against |
|---|---|---|
| Ask USD for the stage's dependencies | One call | It opens every payload and variant, knows no MaterialX include, and does nothing for pbrt or glTF |
| inotify on the source's folders | No polling | It misses writes from other machines over NFS, where studios keep their layers |
| Poll the `FileVersions` of the last reading | Every importer reports to it already, for sequences | It knew only the files that were found |

The third won. The list gained the paths that could not be opened, and each UDIM set as a start and an ending of names. Watching a set's folder would have been simpler, but the shot file is often in that folder, so each edit would have read the source again.
A reading that fails has not met all the files, so it inherits the paths of the one before. After each look at the files, the watcher rests for 19 times as long as the look took.

With a pbrt scene of 5,000 included files, an idle session used 5.1% and 5.8% of a core in two runs, against 0.7% and 0.9% at 98a71f27.

## No waiting under the lock

The session's lock used to be held while a source was read for a final or for a new shutter. Now `SessionScene::read` only chooses among the readings that it has. If none fits, it asks another thread for one, and the session takes up the file when that has come.

The first idea was to keep one reading, and replace it whenever a text wanted another. That never settles, because merging the page's changes into a saved file reads both the old text and the new. So readings with different shutters are kept side by side, until a file of the source changes or they have been idle for a minute.

Taking the lock away was not enough for the final. The page sends its requests in order, so a slow answer held up its edits in the browser, where no rescue can reach them.

## Where unsaved changes go

| Option | Against |
|---|---|
| Write `NAME.unsaved.json` at each change | Two sessions on one shot cannot tell a dead session's file from a running one's |
| Write after a pause | A kill in the pause loses a change that the page has shown |
| Sync each change | Every step of a drag would wait for the disk |
| A hidden file for each session, locked with `flock`, and replaced at each change | A loss of power may take the last changes |

The last won, and [now syncs too](bugs/live-killed-loses-edits.md), which costs a drag about 5 ms a step. Without that, in two runs of 200 changes on a busy machine, a change was answered in 1.8 ms at the median and in 4.7 and 6.5 ms at p95. At 98a71f27 those were 0.7 ms, and 0.9 and 1.2 ms.

An offer restores the whole text, as a snapshot does, and does not merge it with later edits of the file, because the visible file is a plain shot and has no record of its base. If the file is newer, the page says so and keeps a copy of it.
