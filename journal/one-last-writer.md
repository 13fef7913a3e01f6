# One path has one last writer

**Topic:** Sharing the farm. **Question:** How does the later of two sequences keep a file, whatever becomes of the earlier? **Answer:** Each file says who wrote it and at what rank, and a file is replaced only if it is still the one that was judged. **Key number:** Beside 99,000 other files a frame takes 6 ms of the leader's time, as in an empty folder

**Decision:** the hallmark has the writer's rank and artist. One rule reads them, in a folder and in a bucket. The fence is the removal of drafts in a folder, and a conditional put in a bucket. **Date:** 2027-01-10. **Status:** in use.

## The problem

The order of writers was only in the leader's memory, and went by frame numbers. Nine scripts showed an earlier sequence writing last: by another number, after a cancel, from a dead leader, and from a farm that had been replaced.
Nothing recorded whose a file was. Unless a row has figures, the option was judged by reading the code, and was not built.

## Where the order and the owner are kept

| Option | For | Against |
|---|---|---|
| In etcd, by pattern | Needs nothing of the outputs | A restore forgets it, which is the case to be mended. It grows for ever, and does not know that a plate has taken a frame's place |
| A hidden file or object beside each frame | The same for every kind of file | Two writes that are not atomic, and twice the entries in every folder that artists browse |
| **In the hallmark** | It appears with the file, in one rename or put, and outlasts any farm | A PNG has no header to put it in |

A PNG's hallmark is an extended attribute or the object's metadata, so its bytes stay those of `ferry render`. Only on a share without extended attributes does it get a text chunk, since its artist could otherwise never replace it.
The owner's part has a hash of the path. Without that, a draft that somebody had copied among the finals would be its artist's to replace, and would make an earlier sequence yield.
It does not depend on the file's hash, so an artist's damaged frame is still rendered again.

## What a rank is

A wrong "later" is as bad as a wrong "earlier", since the frame is then skipped.

| Option | Fails when |
|---|---|
| The sequence's place in the order of submits | A restored farm gives out the same places again, so its new sequences yield to forgotten ones |
| The count of restores, and then the place | A farm's folder is put back from last week's copy, or a backup is restored from an old copy of the store. New sequences then yield for good |
| The time of the submit | Any clock is wrong |
| **A number that is above all that the farm has given, and at least the time of day. The count of restores must agree** | A clock is wrong, and the farm also goes back in time by some other way than a restore |

Files of another farm's id have no order with this one's, and are replaced.

## The fence in a bucket

| Option | For | Against |
|---|---|---|
| Wait for the uploads that this process has begun | Needs nothing of the server | It knows nothing of a dead leader's, or of one that was given up |
| Upload in parts, and abort the others' uploads, as drafts are removed | A true fence | Four requests a frame, a listing of uploads, and more permissions |
| Put under another key, and copy | A short last request | That request can be late too |
| **`If-Match` with the tag that was judged, or `If-None-Match: *`** | A true fence, in the one request | The server must have it |

The first is kept too, so a cancel is safe on any server. SeaweedFS 4.18 answered 412 to a wrong condition, both on a put and on the end of an upload in parts. A server that answers 501 is sent the request again without the condition.

Some servers ignore conditions, and no answer shows that. So there is also a repair. Where a request may be on its way, the later file is kept for as long as a signature is valid, and is put back if an earlier rank appears.
The wrong file is then there for a quarter of a second, or for a thirtieth of the time since the right one came.

## Wrong guesses

- **That a fence and a rank are enough.** A final is in the bucket, a mistake is sent and cancelled, and the final is sent again. The third sequence finds its file unchanged and writes nothing, so the mistake's late put still has the right tag.
  A restore of the mistake does the same in a folder. So where an earlier sequence left a path unwritten, an unchanged file is copied, and given the later rank. Tracing it again would be simpler, but would make every interrupted submit cost a whole render.
- **That writing again changes the tag.** The tag is a hash of the bytes, and a PNG's stay the same. Such a PNG is sent once more, as an upload in one part, which has a tag of another form.
  A PNG whose bytes go from A to B and back to A while one request is still on its way has the old tag again. That needs three later sequences within the life of one request, and is not fenced.
- **That a later artist need not wait for another's paused sequence,** now that files have ranks. A draft could then take the paths of finals that are still in the queue. It is refused at the submit instead.

## Which outputs count

A store moves as soon as a leader has a new location, since the farm copies everything there. Outputs have no such repair, so the same rule would still split a sequence in two.
They move only when no coordinator has the old place, or when a second one has the new. The second clause is for farms whose coordinators get new names at each start, as under Slurm.

## What it costs

- A write to a bucket takes one more listing, and one more read if there is an old file. A write to a folder makes and removes one hidden folder, in place of two listings.
- A new leader of a farm with a store writes no frame until the store has answered once. Ordinary jobs wait for that too.
- Paths that differ only in the case of ASCII letters wait for each other, on any share. Other letters are not folded.
- A sequence that is forgotten, an hour or more after its end and only on a crowded farm, no longer makes later ones copy their unchanged files.

## Attempts to break it

An independent tester ran 73 rounds of a mistake and then a final, most with a cancel and a killed or frozen leader, in a folder and in SeaweedFS. The final always stayed. Restores were not tried.
