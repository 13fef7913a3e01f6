# Float images of a Blender that works in ACEScg had each other's spaces

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** In Blender 5.3's MaterialX export, a wall with a Rec. 709 EXR had a red of 0.52 where Cycles had 0.40. With the image set to ACEScg it was 0.40, where Cycles had 0.55. The preview surfaces were right.

**Found by.** An independent tester of scenes.

**Cause.** Blender labels a material with the space that it works in. In MaterialX it says `lin_rec709` of an image in that space, whichever it is, and nothing of an image in another linear space. Ferry took both at their word.

**Fix.** Under a material of Blender's, `lin_rec709` is the material's space unless another layer has a say in the attribute, and an image that says nothing inherits none.

**Test.** `test_a_materials_working_space_is_only_for_the_images_that_were_in_it`, of `system.usd_blender.Releases`.

**Cost.** None. A float sky whose header names no space still has its light's, as USD defines: Blender's export is the same for a sky in Rec. 709 and one in ACEScg, so only its header or an override can tell them apart.

**Attempts to break it.** None yet by anyone but its author.
