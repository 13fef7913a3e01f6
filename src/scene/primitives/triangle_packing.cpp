#include "scene/primitives/triangle_packing.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "scene/primitives/packed_triangle.h"

namespace ferry {
namespace {

constexpr size_t kMostTriangles = size_t{BvhNode::kWidth} * kMaxLeafItems;
constexpr size_t kMostVertices = 3 * kMostTriangles;
constexpr size_t kTriangleColumns = 2;

// One for each triangle or vertex of a cluster.
using Values = boost::container::static_vector<uint32_t, kMostVertices>;

Values values_of(const Values& items, auto value_of) {
  Values values(items.size(), boost::container::default_init);
  std::ranges::transform(items, values.begin(), value_of);
  return values;
}

// The least of some values, and the bits that it takes to count from there to the greatest.
std::pair<uint32_t, uint32_t> base_and_bits(const Values& values) {
  uint32_t least = values[0];
  uint32_t greatest = least;
  for (const uint32_t value : values) {
    least = min(least, value);
    greatest = max(greatest, value);
  }
  return {least, std::bit_width(greatest - least)};
}

// The distinct values in the order of their first use, and the place of each value among them.
struct Palette {
  explicit Palette(const Values& values) {
    std::array<uint8_t, 512> slots{};  // Each has a place plus one.
    keys = values_of(values, [&](uint32_t value) {
      size_t slot = value * 0x9e3779b1 >> 23;
      while (slots[slot] != 0 && table[slots[slot] - 1] != value) slot = (slot + 1) % slots.size();
      if (slots[slot] == 0) {
        table.push_back(value);
        slots[slot] = static_cast<uint8_t>(table.size());
      }
      return slots[slot] - 1U;
    });
  }

  Values table;
  Values keys;
};

// The byte, counted from the first column, before which all reads of a column end. A damaged key
// may be any number that fits in its bits.
size_t end_of_reads(const PackedColumn& column, size_t items) {
  const size_t entries = column.key_bits == 0 ? items : size_t{1} << column.key_bits;
  return (column.start + entries * column.value_bits) / 8 + PackedColumn::kReadBytes;
}

// Packs one cluster at a time.
class ClusterPacker {
 public:
  ClusterPacker(const IndexedTriangles<ViewedArray>& source, RegionContents& region)
      : source_(source), region_(region), words_(region.triangle_words) {}

  void pack(uint32_t node, const Values& triangles) {
    const Values vertices = add_triangles(triangles);
    ClusterHeader header{.vertices = static_cast<uint8_t>(vertices.size()), .node = node};
    const size_t place = words_.size();
    words_.resize(place + ClusterHeader::kWords);
    add_positions(vertices, header);
    add_attributes({triangles.rbegin(), triangles.rend()}, vertices, header);
    std::memcpy(&words_[place], &header, sizeof(header));
  }

  // Reads take more bytes than they use.
  void pad() { words_.resize(max(words_.size(), divide_up(end_of_reads_, sizeof(uint32_t)))); }

 private:
  size_t bit_count() const { return 32 * words_.size() + held_bits_; }
  void add_bits(uint32_t value, uint32_t count) {
    held_ |= uint64_t{value} << held_bits_;
    held_bits_ += count;
    if (held_bits_ < 32) return;
    words_.push_back(static_cast<uint32_t>(held_));
    held_ >>= 32;
    held_bits_ -= 32;
  }

  // Returns the cluster's vertices.
  Values add_triangles(const Values& triangles) {
    Values corners;
    for (const uint32_t triangle : triangles) {
      for (const uint32_t vertex : source_.triangles[triangle].vertices) corners.push_back(vertex);
    }
    const Palette vertices(corners);
    for (size_t i = 0; i < triangles.size(); ++i) {
      const RegionSurface& surface = region_.surfaces[source_.triangles[triangles[i]].surface];
      const bool is_see_through = surface.cut_out != RegionSurface::kOpaque ||
                                  region_.materials[surface.material].parameters.thin_walled != 0;
      const uint32_t* own = &vertices.keys[3 * i];
      words_.push_back(own[0] | own[1] << 8 | own[2] << 16 |
                       static_cast<uint32_t>(triangles.size() - i) << 24 |
                       (is_see_through ? PackedTriangle::kSeeThrough : 0));
    }
    return vertices.table;
  }

  void add_positions(const Values& vertices, ClusterHeader& header) {
    std::array<Values, 3> coordinates;
    std::array<uint32_t, 3> widths;
    for (int axis = 2; axis >= 0; --axis) {
      coordinates[axis] = values_of(vertices, [&](uint32_t vertex) {
        return std::bit_cast<uint32_t>(source_.vertices[vertex].position[axis]);
      });
      const auto [base, bits] = base_and_bits(coordinates[axis]);
      header.base[axis] = base;
      widths[axis] = divide_up(bits, 8U);
      header.widths = static_cast<uint8_t>(5 * header.widths + widths[axis]);
      header.stride = static_cast<uint8_t>(header.stride + widths[axis]);
    }
    for (size_t vertex = 0; vertex < vertices.size(); ++vertex) {
      for (int axis = 0; axis < 3; ++axis)
        add_bits(coordinates[axis][vertex] - header.base[axis], 8 * widths[axis]);
    }
  }

  // In the order of Attribute, less those at the end that are all zero.
  auto attributes_of(const Values& triangles, const Values& vertices) const {
    boost::container::static_vector<Values, kAttributeCount> all;
    all.push_back(values_of(triangles, [&](uint32_t i) { return source_.triangles[i].surface; }));
    all.push_back(values_of(triangles, [&](uint32_t i) { return source_.triangles[i].index; }));
    for (const int shift : {0, 16}) {
      all.push_back(values_of(
          vertices, [&](uint32_t i) { return source_.vertices[i].normal >> shift & 0xffff; }));
    }
    for (const std::span<const Vec2f> uvs : {source_.uvs, source_.second_uvs}) {
      for (float Vec2f::*const part : {&Vec2f::x, &Vec2f::y}) {
        all.push_back(values_of(vertices, [&](uint32_t i) {
          return uvs.empty() ? 0 : std::bit_cast<uint32_t>(uvs[i].*part);
        }));
      }
    }
    while (all.size() > kTriangleColumns && std::ranges::max(all.back()) == 0) all.pop_back();
    return all;
  }

  void add_attributes(const Values& triangles, const Values& vertices, ClusterHeader& header) {
    const auto attributes = attributes_of(triangles, vertices);
    header.columns = static_cast<uint8_t>(attributes.size());
    const size_t first_bit = bit_count();
    const size_t column_bytes = attributes.size() * sizeof(PackedColumn);
    for (size_t byte = 0; byte < column_bytes; byte += sizeof(uint32_t)) add_bits(0, 32);
    std::array<PackedColumn, kAttributeCount> columns;
    for (size_t i = 0; i < attributes.size(); ++i)
      columns[i] = add_column(attributes[i], first_bit);
    add_bits(0, -held_bits_ % 32);
    std::memcpy(reinterpret_cast<uint8_t*>(words_.data()) + first_bit / 8, columns.data(),
                column_bytes);
  }

  PackedColumn add_column(const Values& values, size_t first_bit) {
    const auto [base, value_bits] = base_and_bits(values);
    const Palette palette(values);
    uint32_t key_bits = std::bit_width(palette.table.size() - 1);
    if (key_bits * values.size() >= value_bits * (values.size() - palette.table.size()))
      key_bits = 0;
    for (size_t i = values.size(); key_bits != 0 && i-- > 0;) add_bits(palette.keys[i], key_bits);
    const PackedColumn column{base, static_cast<uint16_t>(bit_count() - first_bit),
                              static_cast<uint8_t>(value_bits), static_cast<uint8_t>(key_bits)};
    for (const uint32_t value : key_bits == 0 ? values : palette.table)
      add_bits(value - base, value_bits);
    end_of_reads_ = max(end_of_reads_, first_bit / 8 + end_of_reads(column, values.size()));
    return column;
  }

  const IndexedTriangles<ViewedArray>& source_;
  const RegionContents& region_;
  std::vector<uint32_t>& words_;
  uint64_t held_ = 0;  // The bits that do not fill a word yet.
  uint32_t held_bits_ = 0;
  size_t end_of_reads_ = 0;
};

// How many words a node's leaves span.
uint32_t triangle_count(const BvhNode& node) {
  uint32_t count = 0;
  for (int lane = 0; lane < BvhNode::kWidth; ++lane) {
    if (node.offset[lane] != BvhNode::kNoChild && node.count[lane] != 0)
      count = max<uint32_t>(count, node.offset[lane] + node.count[lane]);
  }
  return count;
}

// `words` runs from the cluster's first to the end of the section. The header and the first two
// columns are longer than what a read of words or of a position takes beyond its own.
bool is_sound_cluster(std::span<const uint32_t> words, uint32_t triangles, size_t surfaces) {
  if (words.size() < triangles + ClusterHeader::kWords) return false;
  const auto& header = *reinterpret_cast<const ClusterHeader*>(&words[triangles]);
  const ByteView body = bytes_of(words.subspan(triangles + ClusterHeader::kWords));
  const size_t position_bytes = size_t{header.vertices} * header.stride;
  if (header.widths >= ClusterHeader::kWidthCodes || header.stride > sizeof(Vec3f) ||
      header.columns < kTriangleColumns ||
      body.size() < position_bytes + header.columns * sizeof(PackedColumn)) {
    return false;
  }

  const ByteView columns = body.subspan(position_bytes);
  for (size_t i = 0; i < header.columns; ++i) {
    PackedColumn column;
    std::memcpy(&column, &columns[i * sizeof(column)], sizeof(column));
    const size_t items = i < kTriangleColumns ? triangles : header.vertices;
    if (column.key_bits > 8 || column.start < items * column.key_bits ||
        end_of_reads(column, items) > columns.size()) {
      return false;
    }
  }

  uint32_t last_vertex = 0;
  uint32_t misplaced = 0;
  for (uint32_t i = 0; i < triangles; ++i) {
    const uint32_t word = words[i];
    last_vertex = max(max(last_vertex, word & 0xff), max(word >> 8 & 0xff, word >> 16 & 0xff));
    misplaced |= PackedTriangle::words_to_header(word) ^ (triangles - i);
  }
  return last_vertex < header.vertices && misplaced == 0 &&
         std::ranges::all_of(words.first(triangles), [&](const uint32_t& word) {
           return PackedTriangle(&word).surface() < surfaces;
         });
}

}  // namespace

void pack_triangles(const IndexedTriangles<ViewedArray>& source, RegionContents& region) {
  ClusterPacker packer(source, region);
  for (uint32_t number = 0; number < region.triangle_nodes.size(); ++number) {
    BvhNode& node = region.triangle_nodes[number];
    Values triangles;
    for (const int lane : node.lanes()) {
      if (node.count[lane] == 0) continue;
      const uint32_t first = node.first_item + node.offset[lane];
      node.offset[lane] = static_cast<uint8_t>(triangles.size());
      for (uint32_t i = 0; i < node.count[lane]; ++i) triangles.push_back(first + i);
    }
    node.first_item = static_cast<uint32_t>(region.triangle_words.size());
    if (!triangles.empty()) packer.pack(number, triangles);
  }
  packer.pad();
}

bool has_sound_clusters(const RegionView& region) {
  return std::ranges::all_of(region.triangle_nodes, [&](const BvhNode& node) {
    const uint32_t triangles = triangle_count(node);
    return triangles == 0 || is_sound_cluster(region.triangle_words.subspan(node.first_item),
                                              triangles, region.surfaces.size());
  });
}

bool is_triangle_of(const RegionView& region, uint32_t word) {
  const std::span<const uint32_t> words = region.triangle_words;
  if (word >= words.size()) return false;
  const size_t header = size_t{word} + PackedTriangle::words_to_header(words[word]);
  if (header + ClusterHeader::kWords > words.size()) return false;
  const uint32_t number = reinterpret_cast<const ClusterHeader*>(&words[header])->node;
  if (number >= region.triangle_nodes.size()) return false;
  const BvhNode& node = region.triangle_nodes[number];
  return word - node.first_item < triangle_count(node);
}

}  // namespace ferry
