#include "scene/released/convert.h"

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

template <typename Now>
void read(SectionReader& reader, GrowingRecords<Now>& section) {
  using Then = typename Origin<Now>::Type;
  const std::span<const Then> records = reader.next<Then>();
  section = {records.data(), static_cast<uint32_t>(records.size()), sizeof(Then)};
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

bool convert(SectionReader& reader, RegionView& region) {
  const bool is_extended = reader.has_tag(kExtendedRegionTag);
  if (!is_extended && !reader.has_tag(kPlainRegionTag)) return false;
  read(reader, region.triangle_nodes, region.triangles, region.vertices, region.uvs,
       region.surfaces, region.materials, region.bindings, region.instance_nodes, region.instances,
       region.cut_instance_nodes, region.cut_instances);
  if (is_extended) {
    read(reader, region.extras);
    read(reader, region.maths);
    read(reader, region.second_uvs);
  }
  if (!reader.at_end()) read(reader, region.excesses);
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
