#include "bake/primitives/loose_triangle.h"

#include "bake/region_draft.h"
#include "bake/source_chunk.h"

namespace ferry {
namespace {

using Unpacked = IndexedTriangles<OwnedArray>;

// What corners must have in common to be welded.
struct WholeVertex {
  RegionVertex vertex;
  Vec2f uv;
};

struct VertexAndUv {
  uint64_t vertex;
  Vec2f uv;
};

struct ChunkTriangle {
  std::array<uint16_t, 3> vertices;
  uint16_t material;
  uint64_t mesh;
};
static_assert(3 * kMaxChunkItems <= 1 << 16);

template <typename Number>
std::array<Number, 3> welded(const LooseTriangle& loose, Numbering<WholeVertex>& vertices) {
  const auto vertex = [&](int k) {
    return static_cast<Number>(vertices({{loose.corners[k], loose.normals[k]}, loose.uvs[k]}));
  };
  return {vertex(0), vertex(1), vertex(2)};
}

void permute_vertices(std::span<const uint32_t> order, Unpacked& region) {
  region.vertices = permuted(region.vertices, order);
  for (std::vector<Vec2f>* uvs : {&region.uvs, &region.second_uvs}) {
    if (!uvs->empty()) *uvs = permuted(*uvs, order);
  }
}

void weld(std::span<const LooseTriangle* const> triangles, RegionDraft& draft) {
  constexpr size_t kLookAhead = 8;
  Unpacked& region = draft.unpacked;
  region.triangles.reserve(triangles.size());
  Numbering<WholeVertex> vertices(triangles.size());
  for (size_t i = 0; i < triangles.size(); ++i) {
    const LooseTriangle& coming = *triangles[min(i + kLookAhead, triangles.size() - 1)];
    __builtin_prefetch(&coming.corners);
    __builtin_prefetch(&coming.uvs);
    __builtin_prefetch(&coming.mesh);
    const LooseTriangle& loose = *triangles[i];
    const auto [surface, index] = draft.name(loose.mesh, loose.index, loose.material);
    region.triangles.push_back({welded<uint32_t>(loose, vertices), surface, index});
  }

  const bool has_uvs = std::ranges::any_of(
      vertices.records(), [](const WholeVertex& whole) { return whole.uv != Vec2f{}; });
  region.vertices.reserve(vertices.records().size());
  region.uvs.reserve(has_uvs ? vertices.records().size() : 0);
  for (const WholeVertex& whole : vertices.records()) {
    region.vertices.push_back(whole.vertex);
    if (has_uvs) region.uvs.push_back(whole.uv);
  }
}

// Vertices were welded by their first coordinates alone, so this splits those on a seam of the
// second.
void add_second_uvs(std::span<const LooseTriangle* const> triangles, Unpacked& region) {
  Numbering<VertexAndUv> split(region.vertices.size());
  for (size_t i = 0; i < triangles.size(); ++i) {
    for (int corner = 0; uint32_t & vertex : region.triangles[i].vertices)
      vertex = split({vertex, triangles[i]->second_uvs[corner++]});
  }
  std::vector<uint32_t> origins;
  origins.reserve(split.records().size());
  for (const VertexAndUv& record : split.records())
    origins.push_back(static_cast<uint32_t>(record.vertex));
  permute_vertices(origins, region);
  region.second_uvs.reserve(origins.size());
  for (const VertexAndUv& record : split.records()) region.second_uvs.push_back(record.uv);
}

bool is_sound(Vec2f uv) { return is_finite(Vec3f{uv.x, uv.y, 0}); }

}  // namespace

void store(std::span<const LooseTriangle* const> triangles, RegionDraft& draft) {
  weld(triangles, draft);
  if (draft.needs_second_uvs()) add_second_uvs(triangles, draft.unpacked);
}

void arrange(std::type_identity<LooseTriangle>, Bvh tree, RegionDraft& draft) {
  const Unpacked all = std::exchange(draft.unpacked, {});
  draft.contents.triangle_nodes = std::move(tree.nodes);
  pack_triangles({permuted(all.triangles, tree.order), all.vertices, all.uvs, all.second_uvs},
                 draft.contents);
}

// It leaves out the indices and the second coordinates unless some triangle has them.
void write_chunk(std::span<const LooseTriangle> triangles, Numbering<uint64_t>& materials,
                 SectionWriter& writer) {
  const bool has_second_uvs = std::ranges::any_of(triangles, &LooseTriangle::has_second_uvs);
  Numbering<WholeVertex> vertices(triangles.size());
  std::vector<ChunkTriangle> records;
  std::vector<uint32_t> indices;
  std::vector<std::array<Vec2f, 3>> second_uvs;
  for (const LooseTriangle& loose : triangles) {
    records.push_back({welded<uint16_t>(loose, vertices),
                       static_cast<uint16_t>(materials(loose.material)), loose.mesh});
    indices.push_back(loose.index);
    if (has_second_uvs) second_uvs.push_back(loose.second_uvs);
  }
  if (std::ranges::all_of(indices, [](uint32_t i) { return i == kUnnumbered; })) indices.clear();
  writer.add(vertices.records());
  writer.add(records);
  writer.add(indices);
  writer.add(second_uvs);
}

void read_chunk(SectionReader& reader, std::vector<LooseTriangle>& triangles) {
  const auto vertices = reader.next<WholeVertex>();
  const auto records = reader.next<ChunkTriangle>();
  const auto indices = reader.next<uint32_t>();
  const auto second_uvs = reader.next<Vec2f>();
  reader.require(records.size() <= kMaxChunkItems &&
                     (indices.empty() || indices.size() == records.size()) &&
                     (second_uvs.empty() || second_uvs.size() == 3 * records.size()),
                 "it has too many triangles");
  for (const auto& [vertex, uv] : vertices)
    reader.require(is_near(vertex.position) && is_sound(uv), "a vertex is wild");
  for (const Vec2f uv : second_uvs) reader.require(is_sound(uv), "a vertex is wild");

  triangles.resize(records.size());
  for (size_t i = 0; i < records.size(); ++i) {
    const ChunkTriangle& record = records[i];
    reader.require(std::ranges::max(record.vertices) < vertices.size(),
                   "a triangle names what is not there");
    LooseTriangle& triangle = triangles[i];
    for (int corner = 0; corner < 3; ++corner) {
      const WholeVertex& whole = vertices[record.vertices[corner]];
      triangle.corners[corner] = whole.vertex.position;
      triangle.normals[corner] = whole.vertex.normal;
      triangle.uvs[corner] = whole.uv;
      if (!second_uvs.empty()) triangle.second_uvs[corner] = second_uvs[3 * i + corner];
    }
    triangle.index = indices.empty() ? kUnnumbered : indices[i];
    triangle.material = record.material;
    triangle.mesh = record.mesh;
  }
}

}  // namespace ferry
