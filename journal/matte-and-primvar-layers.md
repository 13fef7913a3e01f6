# More Cryptomattes, and layers of primvars

**Topic:** Shading and lights. **Question:** Where do a hit's asset, instance and primvars come from, in a scene that keeps only what its materials read? **Answer:** From tables of labels in the index, and from the material's program, each baked only on request. **Key number:** 9 of 30 random stages change bits when primvars are baked

**Decision.** `cryptomatte_material` reads the name that every region already has. `cryptomatte_asset` and `cryptomatte_instance` look a hit up in two optional tables of the index. `uv`, `rest` and `primvar:NAME` are further outputs of each
material's [program](primvars.md), and are baked only by `--bake-layers` or by a stage's own render variables. **Date:** 2027-01-10. **Status:** in use.

**Problem.** A lighting department's trial found only the Cryptomatte of objects, in which a whole point instancer is one id, and no layer of uv or rest position. Karma's and Arnold's stock variables for those were refused.
Scenes that ask for none of this had to keep their ids, and no layer was to change a bit of the beauty.

## Assets

| Option | For and against |
|---|---|
| A prefix of the object's name | Regions hold only hashes, and a scene lists 8,192 names. |
| A key `asset` in the shot's `objects` | It would serve any format. But a pattern is refused once names are left out, and a stage would need an item for every object. |
| A member of each region's materials | Every region would change, and an instance names its object itself. |
| **A table from an object's key to its asset, in the index** | No region changes, so no bit does. It takes 16 bytes an object on every node. |

An asset is the outermost `component`, by its path, which is what Karma's Cryptomatte node gives for that kind. Karma names all else `default`; here a prim outside any component is its own asset, so it can still be picked.

## Instances

| Option | For and against |
|---|---|
| Hash the instance's id | It needs no bake. But the id is a hash of the transform, so a pick of a moving copy would last one frame, and no manifest could name it. |
| Number the instances, as a table of their primvars does | The number passes through nests. But it is a part of the id, which orders the light table and breaks ties, so the beauty would change. |
| **A table from the id to `/instancer#7`** | The name lasts through a sequence, is in the manifest, and changes no bit. |

A hit within a nest has an id that is hashed from all its levels, and the ray does not carry the outermost. So an instancer whose copies stay nests is refused. Carrying that id would lengthen every ray in a nest.

## Primvars

Materials could already read any primvar on any kind of prim, in a vertex or in a paged table. So a layer is one more store at the end of the program, and no new geometry is stored or sent.
Only a camera's hit in a shot that has such layers runs those last steps, so no other ray fetches a page of the table.

The first plan was to bake a primvar whenever `--aovs` named it, as motion is for vectors. That would have broken the rule that a layer changes no bit. A triangle is named by its uv and its material, and the name orders lights,
breaks ties and seeds a cut-out's chance. A seam of uv changes how a subdivision surface is cut, and per-instance primvars divide a prototype. Keeping all of those apart means a second set of attributes through the whole bake.

These figures are of 30 stages of `tests/system/random_stages.py`, at 4 samples a pixel, with `uv`, `rest` and `displayColor`.

| Compared | Stages whose beauty is equal bit for bit |
|---|---|
| Nothing asked for, before and after this change (the scenes' ids are equal too) | 30 |
| With and without the three Cryptomattes | 30 |
| Baked with primvars, with and without their layers | 30 |
| Baked with and without primvars | 21. In the other 9 the picture's mean differs by at most 0.31% |

So baking is a separate, explicit request, and `--aovs uv` on a scene without it exits 2 and names the option.

## Cost

A frame with none of these layers runs 6,203.6 instructions a ray in the guard `kernel_market`, against 6,203.3 before, and 10,777 against 10,776 in `kernel_unmerged`. What a frame that has them costs was not measured.

## Relighting

A kept surface has no geometry, so the details of a first hit are stored with it, but only in a shot that asks for them. A shot with other layers is another view, and shares none.
