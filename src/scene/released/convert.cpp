#include "scene/released/convert.h"

#include <algorithm>

#include "scene/primitives/triangle_packing.h"
#include "scene/released/in_place.h"

namespace ferry::released {
namespace {

constexpr std::string_view kPlainRegionTag = "FerryRg3";
constexpr std::string_view kExtendedRegionTag = "FerryRx2";
constexpr std::string_view kIndexWithoutHullTag = "FerryIx5";
constexpr std::string_view kIndexWithHullTag = "FerryIx6";
constexpr std::string_view kMaskWithoutThresholdTag = "FerryMk2";

template <typename... Records>
void read(SectionReader& reader, std::span<const Records>&... sections) {
  ((sections = reader.next<Records>()), ...);
}

template <typename... Records>
void copy(SectionReader& reader, std::vector<Records>&... sections) {
  ((sections = reader.next_copy<Records>()), ...);
}

template <typename Now>
void copy_grown(SectionReader& reader, std::vector<Now>& section) {
  using Then = typename Origin<Now>::Type;
  for (const Then& record : reader.next<Then>())
    section.push_back(GrowingRecords<Now>(&record, 1, sizeof(Then))[0]);
}

// Only what packing relies on. The result is checked as any region is.
void check_triangles(const SectionReader& reader, const IndexedTriangles<ViewedArray>& source,
                     const RegionContents& region) {
  size_t in_leaves = 0;
  for (const ferry::BvhNode& node : region.triangle_nodes) {
    for (const int lane : node.lanes()) in_leaves += node.count[lane];
  }
  reader.require(in_leaves == source.triangles.size() &&
                     is_sound_bvh(region.triangle_nodes, source.triangles.size()),
                 "a tree leads outside it");
  for (const size_t count : {source.uvs.size(), source.second_uvs.size()}) {
    reader.require(count == 0 || count == source.vertices.size(),
                   "its vertices and UVs differ in number");
  }
  for (const ferry::RegionTriangle& triangle : source.triangles) {
    reader.require(std::ranges::max(triangle.vertices) < source.vertices.size() &&
                       triangle.surface < region.surfaces.size() &&
                       region.surfaces[triangle.surface].material < region.materials.size(),
                   "a triangle refers to something that is not there");
  }
}

// A wide scene is known by the size of its header, which the lights' anchors follow.
IndexHeader read_header(SectionReader& reader, SceneIndex::Sections& index) {
  if (SectionReader(reader).next_bytes().size() != sizeof(WideIndexHeader))
    return reader.next_one<IndexHeader>();
  const auto [header, spacing] = reader.next_one<WideIndexHeader>();
  index.grid.spacing = spacing;
  read(reader, index.light_anchors);
  return header;
}

}  // namespace

bool convert_region(Bytes& blob, const std::string& name) {
  SectionReader reader(blob, name);
  const bool is_extended = reader.has_tag(kExtendedRegionTag);
  if (!is_extended && !reader.has_tag(kPlainRegionTag)) return false;
  RegionContents region;
  IndexedTriangles<ViewedArray> source;
  copy(reader, region.triangle_nodes);
  read(reader, source.triangles, source.vertices, source.uvs);
  copy(reader, region.surfaces, region.materials, region.bindings, region.instance_nodes,
       region.instances, region.cut_instance_nodes, region.cut_instances);
  if (is_extended) {
    copy_grown(reader, region.extras);
    copy_grown(reader, region.maths);
    read(reader, source.second_uvs);
  }
  if (!reader.at_end()) copy(reader, region.excesses);
  check_triangles(reader, source, region);
  pack_triangles(source, region);
  blob = encode_region(region);
  blob.shrink_to_fit();
  return true;
}

bool convert(SectionReader& reader, SceneIndex::Sections& index) {
  const bool has_hull = reader.has_tag(kIndexWithHullTag);
  if (!has_hull && !reader.has_tag(kIndexWithoutHullTag)) return false;
  read(reader, index.regions, index.assets, index.companions, index.lights, index.map.trees,
       index.map.nodes, index.map.items);
  index.names = {NameList(reader), NameList(reader)};
  const IndexHeader header = read_header(reader, index);
  index.origin = std::bit_cast<Vec3d>(header.origin);
  index.bounds = std::bit_cast<ferry::Box>(header.bounds);
  index.counts = {.triangles = header.triangles,
                  .instances = header.instances,
                  .instanced_triangles = header.instanced_triangles,
                  .emissive_triangles = header.emissive_triangles};
  for (uint64_t i = 0; i < header.shot_count; ++i) {
    index.shots.push_back(
        {std::string(text_of(reader.next_bytes())), std::string(text_of(reader.next_bytes()))});
  }
  if (has_hull) read(reader, index.hull);
  return true;
}

bool convert(SectionReader& reader, AlphaMask::Header& mask) {
  if (!reader.has_tag(kMaskWithoutThresholdTag)) return false;
  const auto [width, height] = reader.next_one<MaskHeader>();
  mask = {.width = width, .height = height};
  return true;
}

std::optional<std::string_view> index_tag_of(ByteView start) {
  for (const std::string_view tag : {kIndexWithoutHullTag, kIndexWithHullTag}) {
    if (text_of(start).starts_with(tag)) return tag;
  }
  return std::nullopt;
}

}  // namespace ferry::released
