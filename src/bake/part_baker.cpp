#include "bake/part_baker.h"

#include "bake/emitters.h"
#include "bake/field_mask.h"
#include "bake/nests.h"
#include "bake/partition.h"
#include "bake/placed_mesh.h"
#include "base/error.h"
#include "base/units.h"
#include "scene/alpha_mask.h"

namespace ferry {
namespace {

// Meshes as loose primitives, and what emits among them.
struct Loosened {
  explicit Loosened(std::span<const Mesh> meshes) {
    size_t total = 0;
    for (const Mesh& mesh : meshes) total += mesh.triangles.size();
    items.of<LooseTriangle>().reserve(total);
    for (const Mesh& mesh : meshes) add(mesh);
  }

  void add(const Mesh& mesh) {
    const Transform identity;
    const PlacedMesh placed(mesh, identity, materials, fmt::format("mesh {:x}", mesh.id));
    placed.settle({}, [&]<typename T>(std::span<const T> batch) {
      items.of<T>().insert(items.of<T>().end(), batch.begin(), batch.end());
      if (!emits(placed.material())) return;
      emissive_triangles += batch.size();
      if constexpr (std::is_same_v<T, LooseTriangle>) {
        for (const T& triangle : batch) {
          if (const auto light = light_of(triangle, placed.material())) lights.push_back(*light);
        }
      }
    });
  }

  MaterialTable materials;
  Items items;
  std::vector<EmissiveTriangle> lights;
  uint64_t emissive_triangles = 0;
};

void count_instance(const BakedPrototype& prototype, ScenePart& part) {
  ++part.counts.instances;
  part.counts.instanced_triangles +=
      prototype.triangles - prototype.bricks + prototype.nested_triangles;
  part.counts.emissive_triangles += prototype.emissive_triangles;
}

void add_instance(const Instance& instance, const BakedPrototype& prototype, ScenePart& part) {
  count_instance(prototype, part);
  if (prototype.lights.empty()) return;
  const LightPlacer place(instance);
  for (const EmissiveTriangle& light : prototype.lights)
    part.lights.push_back(place(light, {}).light);
  if (part.lights.size() > 2 * kMaxTableLights) part.trim_lights();
}

BakeContext context_of(const MaterialTable& materials, std::span<const BakedPrototype> prototypes,
                       uint64_t region_size, BlobSink& blobs) {
  BakeContext context{materials, blobs, region_size};
  for (const BakedPrototype& prototype : prototypes)
    context.prototypes[prototype.asset.key] = &prototype;
  return context;
}

void add_parts(std::vector<RegionSummary> parts, BakedPrototype& prototype, ScenePart& whole) {
  for (RegionSummary& part : parts) {
    for (const Box& box : part.boxes) prototype.bounds.add(box);
    part.prototype = prototype.asset.key;
    whole.regions.push_back(std::move(part));
  }
}

}  // namespace

uint64_t default_region_size(uint64_t geometry_bytes, uint64_t curve_segments) {
  constexpr uint64_t kSegmentBytes = 40;
  const uint64_t share = max(geometry_bytes / 16'000, curve_segments * kSegmentBytes / 64);
  // A power of two, so that a scene that grows a little is still cut in the same places.
  return std::bit_ceil(clamp(share, 256 * kKilobyte, 4 * kMegabyte));
}

Asset bake_texture(AssetKey key, const TextureShape& shape, uint64_t fingerprint,
                   const PourTexels& pour, BlobSink& blobs) {
  const BlobId id = blobs.put_in_pieces(shape.blob_bytes(), [&](const WriteAt& write) {
    TextureEncoder encoder(shape, fingerprint, write);
    pour([&](std::span<const uint32_t> texels) { encoder.add(texels); });
  });
  return {key, id, shape.blob_bytes(), AssetKind::kTexture, shape, fingerprint};
}

Asset bake_mask(AssetKey key, const TextureShape& shape, const PourTexels& pour, BlobSink& blobs) {
  if (shape.format == TexelFormat::kFloat) {
    FieldMask mask(shape, pour);
    const Bytes blob =
        AlphaMask::encode(shape.width, shape.height, std::move(mask.coverage), mask.threshold);
    return {key, blobs.put(blob), blob.size(), AssetKind::kMask,
            mask.is_graded ? shape : TextureShape{}};
  }
  Bytes coverage;
  coverage.reserve(size_t{shape.width} * shape.height);
  pour([&](std::span<const uint32_t> texels) {
    for (const uint32_t texel : texels) {
      const float alpha = decode_texel(shape.format, texel).alpha;
      coverage.push_back(static_cast<uint8_t>(std::floor(alpha * 255 + 0.5f)));
    }
  });
  const Bytes blob = AlphaMask::encode(shape.width, shape.height, std::move(coverage));
  return {key, blobs.put(blob), blob.size(), AssetKind::kMask};
}

Asset bake_texture(AssetKey key, const TexelImage& image, BlobSink& blobs) {
  return bake_texture(
      key, shape_of(image), texture_fingerprint(image),
      [&](const auto& take) { take(image.texels); }, blobs);
}

Asset bake_mask(AssetKey key, const TexelImage& image, BlobSink& blobs) {
  return bake_mask(
      key, shape_of(image), [&](const auto& take) { take(image.texels); }, blobs);
}

BakedPrototype bake_prototype(AssetKey key, std::span<const Mesh> meshes, BlobSink& blobs) {
  Loosened loose(meshes);
  BakedPrototype prototype = bake_whole(key, loose.items, {loose.materials, blobs});
  FERRY_ASSERT(prototype.bricks == 0);
  prototype.lights = std::move(loose.lights);
  prototype.emissive_triangles = loose.emissive_triangles;
  return prototype;
}

BakedPrototype bake_cut_prototype(AssetKey key, std::span<const Mesh> meshes, uint64_t region_size,
                                  BlobSink& blobs, ScenePart& whole) {
  Loosened loose(meshes);
  BakedPrototype prototype{.asset = {key},
                           .triangles = loose.items.size(),
                           .lights = std::move(loose.lights),
                           .emissive_triangles = loose.emissive_triangles,
                           .is_cut = true,
                           .bricks = loose.items.of<LooseBrick>().size()};
  whole.counts.bricks += prototype.bricks;
  add_parts(bake_cell(loose.items, {}, {loose.materials, blobs, region_size}), prototype, whole);
  return prototype;
}

ScenePart bake_part(std::span<const Mesh> meshes, std::span<const Instance> instances,
                    std::span<const BakedPrototype> prototypes, uint64_t region_size,
                    BlobSink& blobs, std::span<const MovingInstance> moving) {
  Loosened loose(meshes);
  const BakeContext context = context_of(loose.materials, prototypes, region_size, blobs);
  const uint64_t bricks = loose.items.of<LooseBrick>().size();
  ScenePart part{.lights = std::move(loose.lights),
                 .counts = {.triangles = loose.items.size() - bricks,
                            .emissive_triangles = loose.emissive_triangles,
                            .bricks = bricks},
                 .names = loose.materials.names()};
  for (const Instance& instance : instances) {
    const auto prototype = context.prototypes.find(instance.prototype);
    FERRY_ASSERT(prototype != context.prototypes.end());
    add_instance(instance, *prototype->second, part);
  }
  part.trim_lights();
  loose.items.of<Instance>().assign(instances.begin(), instances.end());
  for (const MovingInstance& instance : moving)
    count_instance(*context.prototypes.at(instance.prototype), part);
  loose.items.of<MovingInstance>().assign(moving.begin(), moving.end());
  const auto fit = [&](auto& one) { one = context.prototypes.at(one.prototype)->fitted(one); };
  std::ranges::for_each(loose.items.of<Instance>(), fit);
  std::ranges::for_each(loose.items.of<MovingInstance>(), fit);
  part.regions = bake_cell(loose.items, {}, context);
  return part;
}

BakedPrototype bake_nest(AssetKey key, std::span<const Instance> instances,
                         std::span<const BakedPrototype> prototypes, uint64_t region_size,
                         BlobSink& blobs, ScenePart& whole,
                         std::span<const MovingInstance> moving) {
  const MaterialTable none;
  const BakeContext context = context_of(none, prototypes, region_size, blobs);
  const auto envelope = std::make_shared<Envelope>();
  Items members;
  ScenePart own;
  const auto add = [&]<typename T>(const T& instance) {
    const BakedPrototype& inner = *context.prototypes.at(instance.prototype);
    envelope->add(members.of<T>().emplace_back(as_member(inner.fitted(instance))),
                  inner.envelope.get());
    count_instance(inner, own);
  };
  std::ranges::for_each(instances, add);
  std::ranges::for_each(moving, add);
  BakedPrototype nest{.asset = {key},
                      .emissive_triangles = own.counts.emissive_triangles,
                      .is_cut = true,
                      .nested_triangles = own.counts.instanced_triangles,
                      .envelope = envelope};
  whole.counts.instances += own.counts.instances;
  add_parts(bake_cell(members, {}, context), nest, whole);
  return nest;
}

}  // namespace ferry
