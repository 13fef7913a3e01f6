# A request key means one request, in every frame

**Topic:** Sharing the farm. **Question:** How does the farm know that a repeated submit is the same sequence? **Answer:** It keeps a digest of each frame's scene and shot, and a repeat sends every frame again. **Key number:** 8 bytes of etcd for a frame

**Decision:** the leader compares every repeated frame with a recorded digest, and the client skips none. **Date:** 2027-01-10. **Status:** in use.

## The problem

A job's key is refused with another scene or shot. A sequence compared only its first frame, and a resumed submit trusted the times of files against the leader's clock.
Three testers each got stale or mixed files with exit 0 ([the bug](bugs/key-hides-a-changed-sequence.md)). A finished frame's scene and shot are freed, so there was nothing left to compare with.

## The options

Only the last was built. The others were judged by reading the code.

| Option | For | Against |
|---|---|---|
| The client records hashes of the files that it read, and the farm keeps that list | A resumed submit reads no frame twice | The list must have all that could change a reading: options, variables, a resolver's answers, and files that were missing. Each omission is a silent mix. It does nothing for programs that use the API |
| One running hash of all the frames, in the sequence's record | No new kind of record, and no growth | It shows a difference only after the last frame has been read again, and cannot say where. A request for frames in the middle could not be judged at all |
| Keep every reel | Nothing new | An animation has a reel of about 300 bytes for each frame, and a pan past many lamps takes 50 KB a frame |
| **A digest for each frame, in records of 256** | It compares what was in fact read, as a job's key does. The API needs no new field. The refusal comes at the first frame that differs, and names it | A repeat reads all the frames again |

The digest is of the scene's id and of the shot's text as it was sent. So comparing needs no scene on the farm, and parses nothing.

Only a bake gives a frame's scene its id, so a repeat pushes each frame of an animated source again. Left alone, those scenes would fill the farm's 1,024 places. The leader frees each as soon as the next has taken its name.

A farm keeps the digests of 4 million frames, which is 32 MB, and shares that out as it does its other limits.

## Sequences of release 0.3.0

They have no digests, and to take their keys on trust would have kept the bug.

- **One that was never acknowledged** is replaced by its repeat, which sends every frame. Nobody had been promised its number. To open its finished frames again would have kept the number, but made its count of written frames fall.
- **For one that was acknowledged,** the farm makes the request's reels and compares them with those that it has. If it has freed a frame, it refuses the key and says why.

## Wrong guesses

- The command used to cancel its sequences after any error. Once a repeat could be refused at a later frame, that would have let a mistaken repeat cancel an acknowledged sequence. The first mend spared them only if no pass lacked frames, and a tester's repeat with a further pass cancelled them all the same. Each sequence is now judged by itself.
