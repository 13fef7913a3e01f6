#pragma once

#include <string>
#include <vector>

#include "base/hash.h"
#include "geometry/instance.h"
#include "scene/scene_names.h"
#include "scene/texture.h"
#include "shading/lights/emissive_triangle.h"

namespace ferry {

enum class AssetKind : uint32_t { kTexture, kMask, kPrototype, kShotImage };

// A blob that is not a region.
struct Asset {
  AssetKey key = 0;  // Not zero, and unique in its scene whatever the kind.
  BlobId blob;
  uint64_t bytes = 0;
  AssetKind kind = AssetKind::kTexture;
  TextureShape shape;  // These two are of a texture. A mask with graded edges has a shape too.
  uint64_t fingerprint = 0;

  // A mask that is larger than any of 1,024 by 1,024 stays on the disk of the worker that serves
  // it, and shares the cache of texture pages. So does one that keeps bytes for a threshold to cut.
  bool is_paged_mask() const {
    return kind == AssetKind::kMask && (bytes > (17 << 16) || shape.format == TexelFormat::kFloat);
  }
};
static_assert(sizeof(Asset) == 56);

// What the index needs to know of a region.
struct RegionSummary {
  BlobId blob;
  uint64_t bytes = 0;
  // Zero for a piece of the world. Else the key of the cut prototype that it is a part of, and the
  // boxes are in that prototype's object space.
  AssetKey prototype = 0;
  std::vector<Box>
      boxes;  // Together they hold every piece of an own box that the region answers for.
  std::vector<AssetKey> assets;  // All that it names, directly or through a prototype.
};

// The point about which a light of a wide scene has its corners.
struct LightAnchor {
  TriangleId id = 0;
  Vec3f anchor;
  uint32_t unused = 0;
};

struct SceneCounts {
  uint64_t triangles = 0;  // Unique ones: a prototype's count once.
  uint64_t instances = 0;
  uint64_t instanced_triangles = 0;  // As rendered, over all instances.
  uint64_t emissive_triangles = 0;   // As rendered, in the light table or not.
  uint64_t bricks = 0;               // Unique ones. They are not among the triangles.

  SceneCounts& operator+=(const SceneCounts& other);
};

// A portion of a scene whose blobs are already stored. ScenePart objects are made independently, on
// any thread or machine, and joined in a fixed order.
struct ScenePart {
  // Neighbours in this order should be neighbours in space: runs of it go to one worker.
  std::vector<RegionSummary> regions;
  std::vector<Asset> assets;  // Several parts may list the same one.
  std::vector<EmissiveTriangle> lights;
  SceneCounts counts;
  SceneNames names;
  // Points in scene space that reach as far as the geometry does, in any direction. It is empty if
  // the part's maker does not know them.
  std::vector<Vec3d> hull;

  // Keeps only the brightest kMaxTableLights lights, whatever the order of joining.
  void join(ScenePart other);
  void trim_lights();
};

inline constexpr size_t kMaxTableLights = 1 << 17;

// Orders lights for the light table, least first: by falling power, and then by id.
using LightPrecedence = std::pair<float, TriangleId>;
LightPrecedence precedence_of(const EmissiveTriangle& light);

bool is_sound_hull(std::span<const Vec3d> hull);

Bytes encode_part(const ScenePart& part);
ScenePart decode_part(ByteView blob, const std::string& name);

}  // namespace ferry
