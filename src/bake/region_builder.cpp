#include "bake/region_builder.h"

#include <algorithm>
#include <utility>

#include "bake/emitters.h"
#include "bake/numbering.h"
#include "base/error.h"
#include "geometry/bvh_builder.h"

namespace ferry {
namespace {

constexpr uint32_t kMapBoxes = 16;
constexpr uint32_t kNone = ~0U;

struct MeshAndMaterial {
  uint64_t mesh;
  uint64_t material;
};

// A whole name from content would cost each triangle a surface. Only a light needs it, to find its
// row in the table. For the rest an id just settles ties, and the material and 32 bits do that,
// with the hash of the triangle's shape where they are not enough.
std::pair<uint64_t, uint32_t> stored_name(const LooseTriangle& triangle,
                                          const BakedMaterial& material) {
  if (triangle.index != kUnnumbered || emits(material)) return {triangle.mesh, triangle.index};
  return {material.fingerprint.low, static_cast<uint32_t>(triangle.mesh)};
}

struct VertexAndUv {
  uint64_t vertex;
  Vec2f uv;
};

template <typename T>
std::vector<T> permuted(const std::vector<T>& records, std::span<const uint32_t> order) {
  std::vector<T> result;
  result.reserve(order.size());
  for (const uint32_t index : order) result.push_back(records[index]);
  return result;
}

}  // namespace

std::vector<ItemPiece> pieces_of(const Items& items, const Cell& cell) {
  RankedPieces pieces(items.size());
  const auto add = [&](const auto& item) {
    pieces.add(intersection(box_of(item), cell.bounds), rank_of(item));
  };
  std::ranges::for_each(items.triangles, add);
  std::ranges::for_each(items.instances, add);
  return std::move(pieces).sorted();
}

RegionBuilder::RegionBuilder(const Items& items, std::span<const ItemPiece> pieces,
                             const BakeContext& context)
    : context_(context) {
  for (const ItemPiece& piece : pieces) {
    if (piece.item < items.triangles.size()) continue;
    const Instance& instance = items.instances[piece.item - items.triangles.size()];
    const bool is_cut = context.prototypes.at(instance.prototype)->is_cut;
    (is_cut ? contents_.cut_instances : contents_.instances).push_back(instance);
    (is_cut ? cut_excesses_ : excesses_).push_back(instance.excess);
    (is_cut ? cut_instance_boxes_ : instance_boxes_).push_back(piece.box);
  }
  if (has_excess(excesses_) || has_excess(cut_excesses_))
    contents_.excesses.resize(excesses_.size() + cut_excesses_.size());
  add_triangles(items.triangles, pieces);
  extend(items.triangles, pieces);
}

void RegionBuilder::add_triangles(std::span<const LooseTriangle> triangles,
                                  std::span<const ItemPiece> pieces) {
  constexpr size_t kLookAhead = 8;
  const size_t count = pieces.size() - contents_.instances.size() - contents_.cut_instances.size();
  contents_.triangles.reserve(count);
  triangle_boxes_.reserve(count);
  Numbering<WholeVertex> vertices(count);
  Numbering<MeshAndMaterial> surfaces(0);
  for (size_t i = 0; i < pieces.size(); ++i) {
    if (i + kLookAhead < pieces.size() && pieces[i + kLookAhead].item < triangles.size()) {
      const LooseTriangle& coming = triangles[pieces[i + kLookAhead].item];
      __builtin_prefetch(&coming.corners);
      __builtin_prefetch(&coming.uvs);
      __builtin_prefetch(&coming.mesh);
    }
    if (pieces[i].item >= triangles.size()) continue;
    const LooseTriangle& loose = triangles[pieces[i].item];
    const auto vertex = [&](int k) {
      return vertices({{loose.corners[k], loose.normals[k]}, loose.uvs[k]});
    };
    const auto [mesh, index] = stored_name(loose, context_.materials[loose.material]);
    contents_.triangles.push_back(
        {{vertex(0), vertex(1), vertex(2)}, surfaces({mesh, loose.material}), index});
    triangle_boxes_.push_back(pieces[i].box);
  }

  const bool has_uvs = std::ranges::any_of(
      vertices.records(), [](const WholeVertex& whole) { return whole.uv != Vec2f{}; });
  contents_.vertices.reserve(vertices.records().size());
  contents_.uvs.reserve(has_uvs ? vertices.records().size() : 0);
  for (const WholeVertex& whole : vertices.records()) {
    contents_.vertices.push_back(whole.vertex);
    if (has_uvs) contents_.uvs.push_back(whole.uv);
  }
  for (const auto [mesh, material] : surfaces.records()) {
    contents_.surfaces.push_back(surface_of(mesh, static_cast<uint32_t>(material)));
  }
}

// Adds the arrays of an extended region, if any of its materials needs them.
void RegionBuilder::extend(std::span<const LooseTriangle> triangles,
                           std::span<const ItemPiece> pieces) {
  std::vector<const BakedMaterial*> used(materials_.size());
  for (const auto& [number, surface] : materials_)
    used[surface.material] = &context_.materials[number];
  if (std::ranges::none_of(used, &BakedMaterial::is_extended)) return;
  for (const BakedMaterial* material : used)
    material->append_extension(contents_.extras, contents_.maths);
  if (std::ranges::any_of(used, [](const BakedMaterial* one) { return one->needs_uvs(1); }))
    add_second_uvs(triangles, pieces);
}

// Vertices were welded by their first coordinates alone, so this splits those on a seam of the
// second.
void RegionBuilder::add_second_uvs(std::span<const LooseTriangle> triangles,
                                   std::span<const ItemPiece> pieces) {
  Numbering<VertexAndUv> split(contents_.vertices.size());
  auto stored = contents_.triangles.begin();
  for (const ItemPiece& piece : pieces) {
    if (piece.item >= triangles.size()) continue;
    for (int corner = 0; uint32_t & vertex : stored++->vertices)
      vertex = split({vertex, triangles[piece.item].second_uvs[corner++]});
  }
  std::vector<uint32_t> origins;
  origins.reserve(split.records().size());
  contents_.second_uvs.reserve(split.records().size());
  for (const auto& [vertex, uv] : split.records()) {
    origins.push_back(static_cast<uint32_t>(vertex));
    contents_.second_uvs.push_back(uv);
  }
  contents_.vertices = permuted(contents_.vertices, origins);
  if (!contents_.uvs.empty()) contents_.uvs = permuted(contents_.uvs, origins);
}

RegionSurface RegionBuilder::surface_of(uint64_t mesh, uint32_t material_number) {
  const auto [entry, is_new] = materials_.try_emplace(material_number);
  RegionSurface& surface = entry->second;
  if (is_new) {
    const BakedMaterial& material = context_.materials[material_number];
    std::vector<TextureBinding>& bindings = contents_.bindings;
    surface.material = static_cast<uint32_t>(contents_.materials.size());
    contents_.materials.push_back(
        {material.name, material.object, static_cast<uint32_t>(bindings.size()),
         static_cast<uint32_t>(material.bindings.size()), material.parameters});
    bindings.insert(bindings.end(), material.bindings.begin(), material.bindings.end());
    surface.cut_out =
        material.cut_out ? static_cast<uint32_t>(bindings.size()) : RegionSurface::kOpaque;
    if (material.cut_out) bindings.push_back(*material.cut_out);
  }
  return {mesh, surface.material, surface.cut_out};
}

uint64_t RegionBuilder::expected_bytes() const {
  constexpr uint64_t kFraming = 160;
  constexpr uint64_t kTrianglesPerNode = 24;
  constexpr uint64_t kInstancesPerNode = 3;
  const auto bytes = [](const auto&... arrays) { return (bytes_of(arrays).size() + ...); };
  const uint64_t nodes = divide_up(contents_.triangles.size(), kTrianglesPerNode) +
                         divide_up(contents_.instances.size(), kInstancesPerNode) +
                         divide_up(contents_.cut_instances.size(), kInstancesPerNode);
  return kFraming + nodes * sizeof(BvhNode) +
         bytes(contents_.triangles, contents_.vertices, contents_.uvs, contents_.surfaces,
               contents_.materials, contents_.bindings, contents_.instances,
               contents_.cut_instances, contents_.extras, contents_.maths, contents_.second_uvs,
               contents_.excesses);
}

// Vertices follow in the order of their first use, so that a leaf touches few cache lines.
void RegionBuilder::order_triangles(std::span<const uint32_t> order) {
  contents_.triangles = permuted(contents_.triangles, order);
  std::vector<uint32_t> new_numbers(contents_.vertices.size(), kNone);
  std::vector<uint32_t> vertex_order;
  vertex_order.reserve(new_numbers.size());
  for (RegionTriangle& triangle : contents_.triangles) {
    for (uint32_t& vertex : triangle.vertices) {
      if (new_numbers[vertex] == kNone) {
        new_numbers[vertex] = static_cast<uint32_t>(vertex_order.size());
        vertex_order.push_back(vertex);
      }
      vertex = new_numbers[vertex];
    }
  }
  contents_.vertices = permuted(contents_.vertices, vertex_order);
  for (std::vector<Vec2f>* uvs : {&contents_.uvs, &contents_.second_uvs}) {
    if (!uvs->empty()) *uvs = permuted(*uvs, vertex_order);
  }
}

std::vector<AssetKey> RegionBuilder::assets() const {
  Numbering<AssetKey> keys(0);
  for (const TextureBinding& binding : contents_.bindings) {
    if (binding.texture != 0) keys(binding.texture);
  }
  for (const StoredInstance& instance : contents_.instances) {
    const size_t known = keys.records().size();
    if (keys(instance.prototype) < known) continue;
    for (const AssetKey key : context_.prototypes.at(instance.prototype)->assets) keys(key);
  }
  std::vector<AssetKey> sorted = keys.records();
  std::ranges::sort(sorted);
  return sorted;
}

RegionSummary RegionBuilder::store() && {
  const uint32_t instance_cover = triangle_boxes_.empty() ? kMapBoxes : kMapBoxes / 2;
  Bvh triangles = build_bvh(std::exchange(triangle_boxes_, {}), {.cover_boxes = kMapBoxes});
  const BvhOptions one_a_leaf{.leaf_items = 1, .cover_boxes = instance_cover};
  Bvh instances = build_bvh(std::exchange(instance_boxes_, {}), one_a_leaf);
  Bvh cut_instances = build_bvh(std::exchange(cut_instance_boxes_, {}), one_a_leaf);
  order_triangles(triangles.order);
  contents_.triangle_nodes = std::move(triangles.nodes);
  contents_.instances = permuted(contents_.instances, instances.order);
  contents_.instance_nodes = std::move(instances.nodes);
  contents_.cut_instances = permuted(contents_.cut_instances, cut_instances.order);
  contents_.cut_instance_nodes = std::move(cut_instances.nodes);
  if (!contents_.excesses.empty()) {
    const auto rest =
        std::ranges::copy(permuted(excesses_, instances.order), contents_.excesses.begin()).out;
    std::ranges::copy(permuted(cut_excesses_, cut_instances.order), rest);
  }

  const Bytes blob = encode_region(contents_);
  RegionSummary summary{.blob = context_.blobs.put(blob),
                        .bytes = blob.size(),
                        .boxes = std::move(triangles.cover),
                        .assets = assets()};
  for (const Bvh* tree : {&instances, &cut_instances})
    summary.boxes.insert(summary.boxes.end(), tree->cover.begin(), tree->cover.end());
  // It is kept to the end of the bake, and a cover has room for all that it was merged from.
  summary.boxes.shrink_to_fit();
  return summary;
}

}  // namespace ferry
