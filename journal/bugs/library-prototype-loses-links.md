# A prototype in a library lost its light's links

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/prototype_library_loses_links`.

**How it showed.** A lamp's `shadowLink` left out its own shade. The link was dropped with no word, and the shade put the lamp out.

**Found by.** An independent tester of pictures, who compared places in which to keep a prototype.

**Cause.** A link's rules were looked for only at, above and under the instancer's own path.

**Fix.** An object knows the paths of its prototypes that lie elsewhere, at any depth, and rules there count. So do the paths that an expression names. A link that has only a part of an instance is then refused as `visibility`, wherever the prototype is kept.

**Test.** `test_a_link_within_a_prototype_is_never_dropped`, of `system.usd_organisation.Lamps`.

**Cost.** Such a stage is refused, and is not drawn as its plain reference is.

**Attempts to break it.** None yet by anyone but its author.
