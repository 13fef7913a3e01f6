# A push that fitted was refused for the room that its own source had just given back

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test, on a loaded machine.

**How it showed.** An artist's scene of 33 MB was refused by disks with 48 MB to spare, as taking over nine tenths of them. That was so in 2 of 24 pushes.

**Cause.** A worker measures its disk once a second. Just after a bake it may still report the chunks of the source, which it has deleted.

**Fix.** The leader refuses a scene for an artist's share only once that has been so for 3 s. Until then the client asks again.

**Test.** `test_edits_of_a_scene_that_takes_most_of_the_room_are_not_refused` of `system.full_disks.Shares`, which was seen to fail without the fix, though only now and then.

**Cost.** Such a refusal comes 3 s later.

**Attempts to break it.** None yet.
