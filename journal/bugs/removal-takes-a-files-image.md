# `remove NAME --images` deleted the image of someone who had submitted a file

**Status:** fixed. **Kind:** data loss. **Reproductions:** `promises/removal_takes_a_submitted_files_image`.

**How it showed.** Ann pushed kitchen.pbrt as `review`, and Bob submitted the file. Her `remove review --images` took his image, and the farm had no name `kitchen`.

**Found by.** An independent tester of the promises.

**Cause.** Two. The client left out a job's push if the farm held the scene under any name, so Bob's name was never given. And the leader spared a job only if the name that it came by was still in use, which a path never is.

**Fix.** The push is left out only if the name already means the scene. A word that is both a folder here and the farm's name for it goes by that name: at first it gained the folder's own name too, which kept a removed scene on the disks in `full_disks.SmallDisks`. The removal of a name spares every job that came by another name or by a path. Removing the id still takes them all. In the same way, nobody else may now supersede a job while it is being recorded.

**Test.** `scene_names.TwoNames`, and `JobBoard.NoOtherArtistSupersedesAJobWhileItIsBeingRecorded`. `released_farm` had relied on the bug to expire a job that came as a folder, and now removes that scene by its id.

**Cost.** One write to etcd, the first time that a held scene is submitted under another name.

**Attempts to break it.** None yet by anyone but its author.
