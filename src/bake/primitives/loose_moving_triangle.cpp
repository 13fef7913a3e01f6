#include "bake/primitives/loose_moving_triangle.h"

#include "bake/region_draft.h"
#include "bake/source_chunk.h"

namespace ferry {
namespace {

// What corners must have in common to be welded.
struct WholeMovingVertex {
  MovingVertex vertex;
  std::array<Vec2f, 2> uvs;
};

struct ChunkMovingTriangle {
  std::array<uint16_t, 3> vertices;
  uint16_t material;
  uint64_t mesh;
  uint32_t index;
  TimeSpan span;
};

template <typename Number>
std::array<Number, 3> welded(const LooseMovingTriangle& loose,
                             Numbering<WholeMovingVertex>& vertices) {
  const auto vertex = [&](int k) {
    const MovingVertex keys{
        {{{loose.corners[k], loose.normals[0][k]}, {loose.ends[k], loose.normals[1][k]}}}};
    return static_cast<Number>(vertices({keys, {loose.uvs[0][k], loose.uvs[1][k]}}));
  };
  return {vertex(0), vertex(1), vertex(2)};
}

Vec3d end_of(const UnroundedMovingTriangle& triangle, int corner) {
  return triangle.corners[corner] + to_double(triangle.ends[corner]);
}

}  // namespace

std::array<Vec3d, 3> outline_of(const UnroundedMovingTriangle& triangle) {
  Bounds bounds;
  for (int corner = 0; corner < 3; ++corner) {
    bounds.add(triangle.corners[corner]);
    bounds.add(end_of(triangle, corner));
  }
  return {bounds.lower, bounds.upper, (bounds.lower + bounds.upper) / 2.0};
}

LooseMovingTriangle rounded(const UnroundedMovingTriangle& triangle, Vec3d origin) {
  LooseMovingTriangle loose{.normals = triangle.normals,
                            .uvs = triangle.uvs,
                            .span = triangle.span,
                            .index = triangle.index,
                            .material = triangle.material,
                            .mesh = triangle.mesh};
  for (int corner = 0; corner < 3; ++corner) {
    loose.corners[corner] = to_float(triangle.corners[corner] - origin);
    loose.ends[corner] = to_float(end_of(triangle, corner) - origin);
  }
  if (is_collapsed(rounded(UnroundedTriangle{.corners = outline_of(triangle)}, origin)))
    loose.span = {};
  return loose;
}

Box box_of(const LooseMovingTriangle& triangle) {
  Box box;
  for (int corner = 0; corner < 3; ++corner) {
    box.add(triangle.corners[corner]);
    box.add(triangle.ends[corner]);
  }
  return padded(box);
}

void store(std::span<const LooseMovingTriangle* const> triangles, RegionDraft& draft) {
  auto& motion = draft.contents.motion;
  motion.triangles.reserve(triangles.size());
  Numbering<WholeMovingVertex> vertices(triangles.size());
  for (const LooseMovingTriangle* loose : triangles) {
    const auto [surface, index] = draft.name(loose->mesh, loose->index, loose->material);
    motion.triangles.push_back({welded<uint32_t>(*loose, vertices), surface, index, loose->span});
  }
  const std::vector<WholeMovingVertex>& all = vertices.records();
  motion.vertices.resize(all.size());
  std::ranges::transform(all, motion.vertices.begin(), &WholeMovingVertex::vertex);
  for (size_t set = 0; set < motion.uvs.size(); ++set) {
    const auto uv_of = [&](const WholeMovingVertex& whole) { return whole.uvs[set]; };
    if (std::ranges::count(all, Vec2f{}, uv_of) == std::ssize(all)) continue;
    motion.uvs[set].resize(all.size());
    std::ranges::transform(all, motion.uvs[set].begin(), uv_of);
  }
}

Bvh tree_of(std::type_identity<LooseMovingTriangle>, std::span<const Box> boxes,
            const BvhOptions& options, RegionDraft& draft) {
  auto& motion = draft.contents.motion;
  std::vector<MovingItem> items;
  items.reserve(boxes.size());
  for (const MovingTriangle& triangle : motion.triangles) {
    const auto at = [&](size_t key) {
      const auto corner = [&](int k) {
        return motion.vertices[triangle.vertices[k]].keys[key].position;
      };
      return own_box({corner(0), corner(1), corner(2)});
    };
    items.push_back({triangle.span, {at(0), at(1)}});
  }
  MovingBvh tree = build_moving_bvh(boxes, items, options);
  motion.node_motions = std::move(tree.motions);
  return std::move(tree.swept);
}

// Vertices follow in the order of their first use, so that a leaf touches few cache lines.
void arrange(std::type_identity<LooseMovingTriangle>, Bvh tree, RegionDraft& draft) {
  auto& motion = draft.contents.motion;
  motion.nodes = std::move(tree.nodes);
  motion.triangles = permuted(motion.triangles, tree.order);
  Numbering<uint64_t> by_use(motion.vertices.size());
  for (MovingTriangle& triangle : motion.triangles) {
    for (uint32_t& vertex : triangle.vertices) vertex = by_use(vertex);
  }
  const std::vector<uint32_t> order(by_use.records().begin(), by_use.records().end());
  motion.vertices = permuted(motion.vertices, order);
  for (std::vector<Vec2f>& uvs : motion.uvs) {
    if (!uvs.empty()) uvs = permuted(uvs, order);
  }
}

void write_chunk(std::span<const LooseMovingTriangle> triangles, Numbering<uint64_t>& materials,
                 SectionWriter& writer) {
  Numbering<WholeMovingVertex> vertices(triangles.size());
  std::vector<ChunkMovingTriangle> records;
  for (const LooseMovingTriangle& loose : triangles) {
    records.push_back({welded<uint16_t>(loose, vertices),
                       static_cast<uint16_t>(materials(loose.material)), loose.mesh, loose.index,
                       loose.span});
  }
  writer.add(vertices.records());
  writer.add(records);
}

void read_chunk(SectionReader& reader, std::vector<LooseMovingTriangle>& triangles) {
  const auto vertices = reader.next<WholeMovingVertex>();
  const auto records = reader.next<ChunkMovingTriangle>();
  reader.require(records.size() <= kMaxChunkItems, "it has too many triangles");
  for (const auto& [vertex, uvs] : vertices) {
    for (size_t i = 0; i < 2; ++i) {
      reader.require(is_near(vertex.keys[i].position) && is_finite(Vec3f{uvs[i].x, uvs[i].y, 0}),
                     "a vertex is wild");
    }
  }
  triangles.reserve(records.size());
  for (const ChunkMovingTriangle& record : records) {
    reader.require(std::ranges::max(record.vertices) < vertices.size() && record.span.moves() &&
                       record.span.is_sound(),
                   "a triangle names what is not there");
    LooseMovingTriangle triangle{.span = record.span,
                                 .index = record.index,
                                 .material = record.material,
                                 .mesh = record.mesh};
    for (int corner = 0; corner < 3; ++corner) {
      const auto& [vertex, uvs] = vertices[record.vertices[corner]];
      triangle.corners[corner] = vertex.keys[0].position;
      triangle.ends[corner] = vertex.keys[1].position;
      for (size_t i = 0; i < 2; ++i) {
        triangle.normals[i][corner] = vertex.keys[i].normal;
        triangle.uvs[i][corner] = uvs[i];
      }
    }
    triangles.push_back(triangle);
  }
}

}  // namespace ferry
