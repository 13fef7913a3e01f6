# Tracing an edited scene on the one that the workers have

**Topic:** Sharing the farm. **Question:** How does a frame keep the workers' replicas and hits when a light is edited in the source file? **Answer:** The leader traces it on the oldest scene that differs only in its shots. **Key number:** One field in a scene's record, and none in a job's

**Decision.** A scene's record has the id of its body, which is all of its index but the shots and their images. Jobs are traced on the oldest scene with that body that the workers have.
**Date:** 2027-01-10. **Status:** in use.

## The problem

A source's shot is in its index, so an edit of one light makes a new scene. Workers keep regions, replicas and hits by the scene's id, so that frame began cold.
On a stage of 12 M triangles it reused no ray, fetched 155 to 169 MB of replicas against 21 to 34 MB for the same edit in a shot file, and took 1.5 to 2.1 times the workers' CPU time.

## The design

A job's shot is complete, so the job needs nothing of its scene's own shots but their images, which it names itself. `choose_hosts` is a function of the scenes that the leader has:
among those with one body, the host is the one that was pushed first, unless that is shelved, has not been whole for a while, or has been removed and is idle.
A job's record, its pin, its image's header and all that clients see keep the scene that was submitted. Only the plans, the scheduler and the reasons for a pause use the host.

The choice is in the leader, so `submit`, `live`, Python and the API get it alike, for pbrt and glTF as for USD, and for a name that was pushed by somebody else.
The frames of fifteen lighters on one set are also one scene to the scheduler, so they do not take turns for the workers' memory.

Nothing records the choice. Any host gives the same pixels, so a worker that is told of another simply loads the job again.

## The options

None of the others was built.

| Option | Why it lost |
|---|---|
| The client pushes nothing, and submits the new shot on the old scene | The name would go on meaning the old lights, so a submit by name would be stale. Each client would need the logic, and the image's header would not be that of `ferry render`. |
| The job's record names its host, and pins it | If the host's index is lost with the workers, nobody can push that scene again, since its source has been edited. The job would wait for ever. |
| Take the shots out of the index | Every released scene has them there, and a name would need a second id beside the scene's. |
| Workers keep regions and replicas by their content | It also serves a shot's next frame, and is still wanted for that. But the leader would go on counting each edit as another scene in memory. |

## What it does not do

Each edit still pushes an index, which every worker stores, and takes one of the farm's places for scenes until its jobs expire.
A scene that an earlier release pushed has no body in its record, so the first frame after an edit of it is cold.
