# In a large scene, a shot's path of a group was taken for one object

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A scene had over 8,192 objects, and a shot hid `/zoo`, which sorts after the last listed name. The command exited 0, and all that is under `/zoo` was still there.
So it was with a misspelt name, with a group whose path has over 127 bytes, and in links and `materials`. Patterns were already refused there.

**Found by.** The author of [patterns](../../docs/shots.md#patterns), who had stated it as a limit.

**Cause.** Any name that the list might have left out was taken to be an object's, since whole names must work.

**Fix.** The list also keeps a print of 8 bytes for each name that it leaves out. A name with no print is no object's, so it means what is under it, and is refused by name as a pattern is.
Past 65,536 prints it keeps those of the shallowest paths, so a group is known even among millions of objects if they lie deeper than it. The prints are stored as entries that every release passes over, so no format has changed.

To obey the name would need every name in the index, which every node holds. A Bloom filter fills up for all names at once, and a list of the groups cannot tell a group that is also an object.

**Test.** `system.linking.Patterns.test_a_group_or_a_misspelt_name_beyond_the_list_is_refused`, which was seen to fail without the fix, and `scene.NameList`.

**Cost.** Up to 530 KB for each list, only in a scene that leaves names out. A scene that 0.2.0 baked has no prints, and behaves as it did. So may a name of a scene that leaves out over 65,536 paths that are no deeper than that name.

**Attempts to break it.** An independent tester put groups after 8,300 meshes of a USD stage. A group, a group within it, a path with a last `/`, a path under a mesh and a misspelt name were each refused in `objects`.
A group was also refused as a shadow catcher, in `emitters` and in both kinds of link. Whole names were obeyed, and so was a pass that held out such a group.
