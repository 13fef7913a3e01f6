# A scene's id depended on its stage's folder

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `import/scene-id-depends-on-folder`.

**How it showed.** A stage that named a texture or a layer by an absolute path had another id in a folder of another depth.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** Files were named by their paths from the stage's folder, and those names are hashed into keys.

**Fix.** `composition/file_names.py` names a file as it was first authored, and numbers later files of that name.

**Test.** `test_a_stage_that_names_absolute_paths_bakes_to_the_same_scene_in_any_folder` of `system.usd_composition.Composition`, which was seen to
fail without the fix.

**Cost.** Stages with images have new scene ids.

**Attempts to break it.** An independent review baked one stage in two folders, with UDIM sets, a dome, payloads and files of the same name. The ids
still differed if an image came from a `.mtlx` file, whose paths are made absolute as it is read. Such an image is now named without its folder
(`test_a_stage_with_the_images_of_a_materialx_file_bakes_to_the_same_scene_in_any_folder`, which was seen to fail without it). Those stages have new
ids.
