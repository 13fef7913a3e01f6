# A bake did not bound its tables, or a glTF file's JSON

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none.

**How it showed.** C5 of the ledger. A source with millions of materials or prototypes was refused only after all had been read, far past `--memory`.
A large JSON got a warning, and was then parsed.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** The tables were counted when the survey was sealed.

**Fix.** The survey counts them at every mesh, and the JSON is measured before it is parsed. A whole prototype was already built within the budget, or
refused. [The importers' own tables](importers-tables-exceed-memory.md) are counted with them.

**Test.** `bake.Baker.RefusesTooManyMaterialsAsTheyComeAndNotAfterTheLast` and `import.GltfBadInput.JsonThatWouldExceedTheMemory`, which were seen to
fail without the fix.

**Cost.** A glTF file needs a `--memory` of about 7 times its JSON if that is mostly long numbers, and up to 20 times for ordinary short ones.

**Attempts to break it.** An independent review baked 25 sources of up to 300,000 nodes, materials or objects in 100 MB, with the old and the new program.
The survey's limit refused nothing that had baked before. The JSON's did: a file that had taken 45 MB was refused, since every byte was charged 16. The
tree is now measured by its tokens (`import.GltfBadInput.JsonThatFitsIsNotRefusedForTheLengthOfItsNumbersOrItsText`).
