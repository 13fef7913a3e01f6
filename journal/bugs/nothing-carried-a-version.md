# Requests, tile states and job records carried no version

**Status:** fixed. **Kind:** broken promise. **Reproductions:** finding 9 of `operator`, which has no script.

**How it showed.** A client of another version sent for 60 s and exited 75, or had its job accepted and then exited 2.
By reading, a version with another layout of sums would have developed kept images wrongly.

**Found by.** The independent reviewers of 50a9a74.

**Cause.** Nothing said which version had made a request, a state or a record.

**Fix.** `ferry`, the Python client and the page send `Ferry-API-Version`, and the farm refuses another with 400. A
request with none is served, unless it has just the headers that the first `ferry` sent. `ferry` refuses to push to a
farm that states no version. A tile state has `FilmLayout::kFormat`, and a job's record has that and its own format.

**Test.** `coordinator.HttpServer.RefusesAClientOfAnotherVersionAndServesOneThatStatesNone`, `store.TileStateFormat.*`,
`render.FilmFormat.*` and `coordinator.OldRecords.*`. They use the new constants, so they do not build without the fix.

**Cost.** The protocol's version is 37, and the API's 2, so artists must install the new `ferry`. A tile state is two
bytes longer. States with no format are still read.

**Attempts to break it.** An independent review ran thirteen commands of a new client on a farm of 50a9a74, with TLS.
`wait` hung on a Cryptomatte, which is fixed: see [cryptomatte-loses-its-names](cryptomatte-loses-its-names.md). A push
exits 2 and gives the reason. A submit exited 2 as well, but said only that the farm does not know the key `far_clip`.
The rest worked, or gave the reason. Every binary refusal now states the farm's version, and `ferry` blames the version
when a farm that states none refuses a shot (`client.FarmClient.BlamesTheVersionOfAFarmThatStatesNoneForRefusingAShot`).
