# A bake did not bound its tables, or a glTF file's JSON

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none.

**How it showed.** C5 of the ledger. A source with millions of materials or prototypes was refused only after all had been read, far past `--memory`.
A large JSON got a warning, and was then parsed.

**Cause.** The tables were counted when the survey was sealed.

**Fix.** The survey counts them at every mesh, and the JSON is measured before it is parsed. A whole prototype was already built within the budget, or
refused. The tables may fill the bake's memory while the importer still holds its own share, so the peak is bounded, but not yet by `--memory` itself.

**Test.** `bake.Baker.RefusesTooManyMaterialsAsTheyComeAndNotAfterTheLast` and `import.GltfBadInput.JsonThatWouldExceedTheMemory`, which were seen to
fail without the fix.

**Cost.** A glTF file needs a `--memory` of about 30 times its JSON, without blanks and data URIs.

**Attempts to break it.** None yet.
