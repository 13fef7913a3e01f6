# An artist could take more than their share of the disks in three ways

**Status:** fixed. **Kind:** security. **Reproductions:** none but its tests.

**How it showed.** An artist who set out to could fill the workers' disks up to their reserve, so that other artists' pushes were refused. They could
upload stray blobs under one leader after another. They could send a bake's source without end. Or they could push a scene, push a second that shared its
blobs, and remove the first.

**Found by.** An independent reviewer, in an attempt to break [another fix](one-artist-takes-all.md).

**Cause.** Nothing durable said whose a blob was. A leader counted strays only in its memory, and never heard of a bake's chunks. A scene was charged once,
for the blobs that were new when it came.

**Fix.** A file is now charged for as long as it is there, by whoever knows of it. Until a scene claims it, that is the worker whose disk it is on
(`ArtistCharges`), which marks each blob's charge on that disk. This replaces the leader's `UnclaimedBlobs`. After that it is the leader, which works out
from the scenes' indices which blobs only one artist has (`BlobHolds`). So a shared blob costs nothing, and one that is handed on is still charged.

Reading found four more ways, which are closed too. The share was measured against free space that included the reserve and what was promised to other
pushes. An index, its images and its prototypes counted as two copies, however many workers kept them. One scene could grow by edits without limit. And
an upload under the id of any scene's blob was free, whatever its size.

An artist who uses every allowance, such as that for one large scene, can still leave others only a thirtieth of the room with their scenes, and
a thirtieth of that with uploads.

**Test.** The first three tests of `test_full_disks.Shares`, which were seen to fail without the fix. The fourth shows that edits of a large scene are
not refused. `store.ArtistChargesTest.*` replaces `coordinator.UnclaimedBlobs.*`.

**Cost.** With tokens, a worker makes and deletes an empty file for each blob that an artist brings. A power loss may lose that mark, and with it the charge.
Calls to workers have new fields, so the protocol changes. A scene takes 8 more bytes of `library-memory` for each blob. An artist's bake may use only two thirds of
what each disk can spare.

**Attempts to break it.** An independent review showed each of the three on a real farm with small disks, before the fix. A second pushed
scenes of two thirds to four fifths of the room as an artist, from a source, a baked folder and a recipe, and submitted 14 edits of a file in a row. None was refused. It found
that the fix [refused a large texture on a shared volume](shared-volume-refuses-a-texture.md). The new unit tests check all that the removed one did, and more.

Another review noted that a worker's cache of bakes is in no share. A later one [filled the disks through it](bake-cache-fills-disks.md), which is fixed.
It also asked whether quick pushes can outrun the workers' reports of free disk. They cannot add up: a push ends only on heartbeats that report its regions, and those have
already taken its blobs off the free disk. A share can be passed by what is baked within one heartbeat, or within a second on a shared volume.
