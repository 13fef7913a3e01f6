# A sequence mixed two versions of an asset that was published meanwhile

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/sequence_mixes_two_versions_after_a_resolvers_publish`.

**How it showed.** Under a studio's resolver, `asset:hat` was pointed at its second version while `submit --frames 1-20 --write` read the stage. The early frames had one hat and the later frames the other, with exit 0.

**Found by.** An independent tester, who used a resolver together with sequences.

**Cause.** A sequence [compared the files that it had read](sequence-mixes-versions-of-its-source.md), and [new files with the same names](sequence-takes-up-a-new-layer.md). A publish changes no file that was read, and the new version may have any name and any age.

**Fix.** The translator reports each answer of the resolver that it uses: for a layer, for an image or a grid, and for a memo's key. `SourceVersion` refuses a name that has had two answers.

**Test.** `system.studio_usd.Resolver.test_a_sequence_is_of_one_version_of_each_name_or_stops`, which was seen to fail without the fix, and `base.SourceVersions.ANameMayNotResolveElsewhere`.

**Cost.** One more record for each name, and only under a resolver. A resolver that gives each process a path of its own for the same asset stops every sequence.
One case is not seen, and the manual names it: a layer that resolves to no file and changes under one address. A publish between two commands [is now seen](sequence-misses-a-publish.md).

**Attempts to break it.** In its test, a layer and an image are each published during `render` and during `submit`.
An independent tester published a dome light's image, a sublayer, a reference within a payload that had a memo, and an asset of a sequence with two passes. Each command named the asset and exited 2.
