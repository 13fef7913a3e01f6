# What a worker put in a former copy of the store counted as stored

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** A bucket was copied to a new S3 server under the same name, and one worker kept its `AWS_ENDPOINT_URL`. A push exited 0, its job was `done` and `stored`, and the doctor passed. Once the workers were destroyed, 70 blobs and the image were gone. A worker that keeps a former mount does the same.

**Found by.** An independent tester of the operator's tools.

**Cause.** The copy has the marker too, and the location's text had not changed. The leader took a worker's word for its puts until the next hourly listing.

**Fix.** The leader believes a worker's process only once it has found one of its objects for itself (`stored/put_check.h`), and does so again in each term and after each outage of the store. A worker whose object is not there is named, and others do its part. Having workers compare the probe was the other option: it would name an idle worker too, but a leader that cannot write, or an NFS client's cache, would then stop sound ones. A worker whose own mount is changed to a copy after it has been believed was [another bug](remounted-worker-is-believed.md).

**Test.** `simulator.MovedStore.WhatAWorkerPutsInAnotherCopyDoesNotCount`.

**Cost.** A worker's first put in a term counts one listing later. Workers share the listing of an image, or of a store with few blobs, for which their first packs wait until the image is whole, or for 5 s, and their first blobs until no other is being put, or for 30 s. A first version read a byte for each worker, which took `SmallStore.APushGoesAtItsPace` from 54 s to 57, past its limit. A leader that cannot list the store counts no put of a worker that it has yet to believe.

**Attempts to break it.** An independent tester reports: With one of three and three of four workers on a former mount, through pushes, jobs, an election and a backup, nothing acknowledged was lost; a standby on a former mount went unseen (doctor-passes-a-standby-on-a-former-copy).
