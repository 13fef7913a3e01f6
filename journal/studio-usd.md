# Reading a stage with a studio's own USD

**Topic:** Importing and baking. **Question:** How do a studio's resolver and file formats load, and what then keeps a memo true? **Answer:** The translator runs in the studio's Python, and every name is resolved again at each push. **Key number:** 10 kinds of name are each republished in a test

**Decision.** `FERRY_USD_PYTHON` names the Python. The logic is in `src/import/usd/translator/studio/`.
**Date:** 2027-01-10. **Status:** in use.

## The problem

A resolver is a C++ plug-in that fits one build of USD, so the wheel can never load it. Yet the wheel inherited `PXR_PLUGINPATH_NAME`, and with a host's folder on that path Ferry blamed a sound layer.
The [memos](usd-memos.md) also assumed USD's default resolver, under which a name that starts with a slash or a dot always means one file.

## What each assumption became

| The memos assumed | Under a studio's USD |
|---|---|
| Only a bare name can come to mean another file | With a resolver, every name is resolved again, in the stage's context. |
| A listing of the folder shows a new UDIM tile | The tiles are resolved again, by the function that the reading uses. |
| A name means the same when the key is made as when it was read | A unit gets no memo if one of its names now resolves to a file that it did not read. |
| Every asset is a file | A URI has a stamp that never comes again. A missing file's stamp is constant, so it would have held for ever. |
| A layer is read from one file | A plug-in's format may read others, so its stamp never comes again either. |
| The wheel's name says which USD reads | The key has USD's version, each plug-in's description, library and fallbacks, and USD's settings in the environment. A viewer's plug-ins are left out, or no lighter would find a publisher's memos. |
| A fork shares nothing that matters | A resolver's socket would be shared, so one process reads, unless `FERRY_USD_MAY_FORK` says that it is safe. What that costs was not measured. |

## The options that lost

These were chosen by argument, and none was built.

| Option | Why it lost |
|---|---|
| No memos under a resolver | Nearly every studio has one, so nearly none would have the memos. |
| Trust the resolver's timestamp for a URI | It is taken after the reading, and a resolver need not have one. |
| Trust an Alembic file's stamp | The plug-in can layer other files over it, and could not be tried here. A studio with large caches pays for this at every push. |
| Hash each asset's bytes | That reads the whole set at each edit. |

## Wrong guesses

- Resolving the names in a prim's own stack was taken to be enough. An arc to an inner prim also follows [its ancestors' arcs](bugs/memo-misses-an-ancestors-search.md).
- An older USD was expected to fail loudly where it differs. But 25.11 drops `LODRootAPI` from a prim's schemas, so every level was drawn. A test now compares the ids that both versions give.
- USD 25.11 was thought to differ in how it poses point instancers. It only returns `None`, where 26.11 returns an empty tuple, for the samples of an attribute that has no value.
