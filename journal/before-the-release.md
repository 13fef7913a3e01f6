# What changed between the builds before the first release

**Topic:** Measurements. **Question:** What changed between the builds before the first release? **Answer:** Every stored format, the protocol and the pixels. **Key number:** -

**Finding.** The correctness fixes changed every stored format, so scenes had to be pushed again, in part or whole, at several steps.
**Date:** 2027-01-06. **Status:** a record. [stored-formats.md](stored-formats.md) says why that cannot happen after 289be607, and [CHANGELOG.md](../CHANGELOG.md) has the steps that still matter.

The "five steps" were those of 289be607's manual: let every job end, install the package, restart all the coordinators, let the workers restart, and push again each scene of another version.

**From a version that named blobs by XXH3,** every scene must be pushed again, and every baked folder baked again. The workers keep what
the finished jobs need. If you go back to such a version, it deletes the scenes, shots and images that the later one stored, so fetch those
images first. 50a9a74 is such a version, and all this has changed since:

| What | How | What to do |
|---|---|---|
| Blobs' names, regions, textures, masks, the index, parts and a bake's summaries | SHA-256, and new formats | Push or bake every scene again. An artist's first push reuses nobody else's bake |
| The nodes' protocol, rays, and the pixels | Protocol 39, and a new probe | Follow the five steps above |
| The API | Version 2, in which a scene also has `index_bytes` | Install the new `ferry` and `ferry.py` for every artist |
| Tile states, and etcd's records of jobs, scenes and names | A format number, new fields, and the keys `standing/`, `filters/`, `scene-changes`, `history` and `stamps/` | Nothing. The old ones are read |
| A worker's disk | A new file, `library/mark`, and new folders, `charges` and `records`. The last takes up to 64 MB | Nothing. If you go back and change the scenes, `records` is emptied at the next upgrade |
| `tokens` | Lines that begin `revoked` | Upgrade every coordinator before you revoke a token. Delete those lines before you go back |
| An etcd member | A warden process, a watermark in `/dev/shm`, and a token for each new cluster | Restart the members one at a time, to have them. Found a new farm with one version on all three |
| USD stages | A prim that cannot be rendered is an error, and the camera's clipping range applies | Mend the stage, or give `--leave-out-unreadable` |
| Scenes with detail that is very far from their origin | They are baked as wide scenes, with new ids. Their index has a longer header, which earlier versions refuse, and their index, regions and chunks have one more section | Push or bake such a scene again, to have its detail |
| Scenes whose outermost thing is a turned instance | The index has closer bounds, which can lower the fog's default top. Such a scene gets a new id | Push or bake it again, to have that top |
| Cut-outs | They keep every texel, so a soft one of 4,096 takes 17 MB of disk | Nothing |
| Skins, curves and meshes whose own points are over 1,024 from zero, and USD matrices whose w is not one | The first may be kept about their own origins, and the second are divided by w. Such a scene may get a new id | Push or bake such a scene again |
| A USD stage's area lights | They cast no shadows, by the shot's new key `opaque` | Push or bake the stage again |
| Colours beside a cut-out, and normal maps that a transform turns | The first are padded. The second keep to the mesh's tangents, by two new bits in a region | Push or bake such a scene again |

**From b876a6b9,** which speaks protocol 38, the five steps are all that is needed, and its scenes stay. These changes are also among those since every earlier version.

| What | How | What to do |
|---|---|---|
| The index, a harbor's parts and a bake's summaries | They end with a hull, from which the fog takes its default top. Every scene that is baked again has a new id, and its index (`FerryIx6`) is refused by earlier versions | Push or bake a scene again to have that top. Until then its fog ends at the top of its box |
| Pixels | Thin and slanting things keep their textures, cut-outs blend their texels, and rays leave edges and vast triangles more exactly. Most rays take 13 more bytes on the wire | Allow for up to 30% more traffic between workers |
| Cut-outs with a threshold | They are cut between texels, by a new kind of mask (`FerryMk3`) and of task in a bake, which earlier versions refuse. Such a mask takes up to eight times the disk | Upgrade the farm, and then push or bake such a scene again |
| Scenes with a minute mesh away from its prototype's zero | They are baked as wide scenes | Push or bake such a scene again, to have its detail |
| Wide scenes with a far PLY file of doubles or integers | A push left that file out, and a bake rounded it | Push or bake such a scene again |
| USD's see-through metals, tinted instances, normalized profiles, colours beyond Rec. 709 and Blender's tangents; heights in UDIM sets; `.tx` files in ACEScg | They are read as the source says | Push or bake such a scene again |
| The lights, emission and vertex colours of a USD stage for ACEScg | They keep colours beyond Rec. 709, as negative channels in the shot and the scene. Earlier versions refuse such a shot, and do not clip such emission | Push or bake the stage again |
| A USD stage's spots, links and anisotropic standard surfaces | Spots show in mirrors, by the shot's new key `shows_ball`, which earlier versions refuse. Lists name the fog, and those surfaces are rougher | Push or bake the stage again |
| A USD material that absorbs | Its name no longer ends in a hash | Change the name in your shots when you bake it again |
| A light that is not opaque and lies on a surface; USD's images under a prim's colour space | The surface shows, and the images are converted | For the images, push or bake the stage again |
| A coat over a normal map | It lies smooth, by a new target of a texture in a region, which earlier versions refuse | Push or bake such a scene again |
| USD's faces of over 128 points, displaced curves and points, and the uv of points and shapes | They are as the stage says. Such a scene, and one with a plane or a cube, may get a new id | Push or bake the stage again |

**From b4660598,** which speaks protocol 37, the five steps are all that is needed, and its scenes stay. One with far detail must be baked again to gain it.
