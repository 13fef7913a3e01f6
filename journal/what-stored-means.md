# What stored means

**Topic:** The control plane and faults. **Question:** When is something in the store? **Answer:** When a look at this store, begun after the question, finds all that the records need. **Key number:** -

**Decision:** each claim that the store has something rests on a look at this store, by key and size, that is no older than the request. A backup pins what its records need, and nothing else.
**Date:** 2027-01-09. **Status:** in use.

## The problem

`stored`, a push and a backup were each judged in a way of their own: from a catalog up to an hour old, from one pack, or from a record that spoke of another location. Testers lost images and scenes through each.

## The options

| Question | Option | Verdict |
|---|---|---|
| How does a push know? | List the whole store | Not built. Each push would cost as much as the library is large, and collection cannot run during a listing. |
| | List only once a reader has missed something | Not built. A push would still exit 0 over a loss that nobody had met. |
| | List the pages that have the scene's blobs | Chosen. It only confirms or doubts what the catalog has, so it may overlap a deletion. |
| Who checks a backup? | Only the leader that makes it | Each refusal would cost an election. |
| | Both leaders, with the same class | Chosen. The first refuses at once what it knows to be lacking. |
| When does a doubt end? | After a fixed time | It was so. That is too long for a moment of wrong bytes, and too short for damage. |
| | When a reading finds the object sound | Chosen. |

A wrong guess: a job that the listing had found short of a pack was opened, presumed whole on its record's word, and closed again before its own listing came. The catalog now outranks the record there too.

## What cannot be mended

- **Wrong bytes of the right size** are found only by reading. A push or a backup that read everything would move terabytes each time, and the store could still damage an object a moment later.
- **A push while the store is down** passes if this store had the whole scene when it was last seen. Otherwise an outage would stop frames whose data the workers have, since a submit of files begins with a push.
- **A scene or an image that is lost for good stops backups** until it is pushed, removed or expires. The farm cannot tell it from one that is on workers that are down, or in the store that the operator is about to
  delete. So exit 0 would be a false word. The refusal names the thing and the remedy. The one exception is an image that was already beyond recovery, and that no store ever had.
- **A damaged pin stops all collection**, since nobody can know what it named. Removing its backup ends that.
- **A job fails if every copy of its sky is really gone**, after `keep-unused`. No other bytes give its pixels. Nor has a frame with an impossible ray any right image, so it fails and says why.
