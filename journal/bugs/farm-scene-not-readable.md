# `info` and `render` did not take a scene that a farm holds

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** A command's SCENE may be a baked folder, a source file, or the name or id of a scene on the farm. After `ferry generate harbor --name harbor`, both
`ferry info harbor` and `ferry render harbor` exited 2 with "there is no such file or folder".

**Found by.** A review of the command line against its promised interface.

**Cause.** The two commands knew only paths.

**Fix.** If SCENE is not here and a farm is named, they read the farm's scene through the gateways, as `ferry verify` does. Both take `--farm` and `--patience`.

**Test.** `system.reading_from_a_farm.ReadingFromAFarm`, which was seen to fail without the fix.

**Cost.** The API's `SceneInfo` gains `index_bytes`. With `FERRY_FARM` set, a mistyped path is now looked up on the farm, unless it starts with `/`, `./` or `../`. If that farm
is down, the command exits 75 after 30 s, where it had exited 2 at once. `ferry push` still needs a path, since a scene that is only on the farm has nothing to send.

**Attempts to break it.** An independent tester rendered a pushed and a generated scene by name, with little memory, and while a worker or either coordinator was paused.
Every image equalled the folder's, and options for a source file were refused. With all workers paused it exits 75 after about 15 s, whatever `--patience` says, since
that counts only a farm's silence.
