# A null in a glTF file was taken for the default

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With `"metallicFactor": null` a surface was a full metal, and the render exited 0. JavaScript writes null for a number that is NaN or infinite.

**Found by.** A review.

**Cause.** The reader of JSON took a member that is null to be absent. The USD translator's records rely on that, and glTF shared the reader. An extension that was not an object could also count as present.

**Fix.** In a glTF file a null is a value, so it is refused with its place wherever a number, a text, a list or an object is read. An extension must be an object. A null `name` still counts as no name, since it cannot change a picture.

**Test.** `import.GltfBadInput.AValueOfAnotherTypeIsNeverTakenForItsDefault`, which was seen to fail without the fix. It puts each other type in each place of a file.

**Cost.** A file that has null where its author meant the default is now refused, until that member is deleted.

**Attempts to break it.** An independent tester put `null` in sixteen places. Each value that Ferry reads was refused with its place, and a null name, `extras` or copyright passed. A null `extensions` or texture is refused too, though no number is at stake there.
