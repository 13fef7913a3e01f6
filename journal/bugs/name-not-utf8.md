# A name that was not UTF-8 was asked for without end, and with a hung log stopped the API

**Status:** fixed. **Kind:** hang. **Reproductions:** `client/bad-name-retried-for-ever`, `coordinator/hung-log-stops-the-api`.

**How it showed.** `ferry submit` of a missing file with a Latin-1 name never ended. With the leader's standard error blocked,
four such requests stopped all the HTTP server's helpers.

**Found by.** The independent reviews of 50a9a74 that covered the clients and the coordinator.

**Cause.** The refusal quoted the name, so the client could not parse it and tried again. Protobuf also complained straight to
standard error.

**Fix.** A query that is not UTF-8 is refused, every refusal and every shot of a scene's description is made valid UTF-8,
and protobuf's complaints are dropped.

**Test.** `coordinator.HttpServer.ANameThatIsNotUtf8IsRefusedInWordsThatAClientCanRead`, and `system.hardening.Names`, which was
seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review gave Latin-1 names to a source, a scene, an object, a material, a
texture, a shot file, an artist, a user, a request key, a worker and an output. Each command either worked or exited 2
at once.
Another found that a source file whose own name was not UTF-8, had a tab, or took over 200 bytes could be rendered but never
submitted, since `submit` has no `--name`. Its scene now gets a name that fits, as a shot file does.
`system.scene_names.Names.test_a_file_is_rendered_whatever_it_is_called` was seen to fail without that.
A third submitted 23 awkwardly named files, such as long names that differ only at their ends, `..`, and a lone tab. Each got a name of its own, by which `ferry` and Python could
submit it, and `ferry` remove it. It also found that [an output with a very long name](long-output-name.md) could not be written.
