# Subdivision, displacement and curves

**Topic:** Importing and baking. **Question:** How fine are subdivision surfaces and displacement? **Answer:** As their own curvature needs, one face at a time, with no camera. **Key number:** 38 M triangles in 67 MB

**Decision.** They become triangles at import, one face at a time, at rates that come from their own curvature and not from a camera.
**Date:** 2027-01-05. **Status:** in use. Most [curves](curves.md) are no longer tessellated.

**The problem.** USD's meshes are Catmull-Clark cages unless they say otherwise, and Ferry traces only triangles. The triangles may far exceed memory, must have
no cracks, and must be the same bytes wherever they are baked.

## How fine

The choice was made by argument, and only the last was built.

| Option | Why not |
|---|---|
| A fixed number of levels | Three levels make 128 triangles of each face. That is 768 for a cube, which looks faceted, and 128 M for a scan of a million faces that needed none. OpenSubdiv's refiner also holds every level in memory. |
| A dicing camera, as most production renderers have | A shot can look from anywhere, and `ferry live` orbits. A camera that moved would change every triangle in every frame. |
| Each edge's own curvature, against the mesh's size | A close-up of a small part of a large mesh can show facets. |

| Cage | Faces | Triangles | CPU s | Memory beside the cage |
|---|---|---|---|---|
| A cube | 6 | 3,396 | 0.00 | 2 MB |
| Hills | 1,024 | 12,493 | 0.02 | 1 MB |
| The same hills | 1,000,000 | 2,000,000 | 9.2 | 403 MB |
| The same hills, in irregular triangles | 180,000 | 180,516 | 4.6 | 55 MB |
| The same hills, displaced by a 4K image of 67 MB | 4,096 | 38,563,477 | 11.6 | 67 MB |

These are single runs on a busy machine. The cube's volume is within 0.5% of the published one of its limit surface.

## No cracks

OpenSubdiv evaluates each face by itself, so two faces round their common edge differently. Snapping to a grid would not mend that at a seam of uv, where
the two look up different heights. So each point and edge has one owner, whose points the other faces use. The tests count the edges that no triangle runs
back along, bit for bit, and find none.

## The same bytes

OpenSubdiv is Debian's binary, so Ferry's compiler does not change it. It does call the C library's sine and cosine, for the weights at irregular points. Ferry has it
work in doubles and then rounds to floats, so a difference in their last bit would move about one coordinate in 500 million. That is not a proof. A test pins
the hash of cages with faces of 3 to 37 points, and the hash is the same with gcc and clang, and with the C library's variants for fused arithmetic on or off.
Workers never repeat a tessellation to compare it, so a difference could change a scene's id, but not break an image.

## Wrong guesses

- **A cache of decoded UDIM tiles.** With room for one tile, faces at a border decoded the same two by turns, and a test of three tiles took 26 s. Each image is now
  decoded once into blocks in a scratch file, and the test takes 0.3 s.
- **That the library takes any mesh.** Of 30,000 random tangles of faces, about 50 crashed OpenSubdiv 3.5.0. All had a crease near a point where only two faces meet. Its
  makers have since mended three bugs there (their changes 1301, 1336 and 1353), one of which gives a face another's surface from the cache. Ferry now cuts such
  faces first, and none of 30,000 crashes.
- **That large faces are cheap.** Two faces of 1,024 points took 1.8 GB and 29 s. Cut down to 128 points and kept out of the cache, they take 87 MB and 1.4 s.
  But the cut [changed the surface](bugs/big-ngon-subdivides-lopsided.md), and a step of subdivision has taken its place.
- **That a face's edges say how fine its inside must be.** The cap of a cylinder has short, straight edges and is a dome. The inside is now measured as well.
