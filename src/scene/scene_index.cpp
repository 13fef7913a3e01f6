#include "scene/scene_index.h"

#include <algorithm>
#include <utility>

#include "base/formats.h"
#include "scene/released/convert.h"

namespace ferry {
namespace {

struct Header {
  Vec3d origin;
  Box bounds;
  AnchorGrid grid;
  uint64_t shot_count;
};

std::vector<Vec3f> anchor_of_each_light(const SceneDescription& scene) {
  std::vector<Vec3f> anchors;
  if (!scene.grid.is_wide()) return anchors;
  anchors.reserve(scene.whole.lights.size());
  for (const EmissiveTriangle& light : scene.whole.lights) {
    const auto found =
        std::ranges::lower_bound(scene.light_anchors, light.id, {}, &LightAnchor::id);
    const bool has_one = found != scene.light_anchors.end() && found->id == light.id;
    anchors.push_back(has_one ? found->anchor : Vec3f{});
  }
  return anchors;
}

bool is_in_reach(Vec3f anchor) {
  return is_finite(anchor) && max_component(abs(anchor)) <= 4 * kMaxCoordinate;
}

bool is_geometry(AssetKind kind) {
  return kind == AssetKind::kMask || kind == AssetKind::kPrototype;
}

struct Tables {
  std::vector<SceneIndex::RegionRecord> regions;
  std::vector<SceneIndex::AssetRecord> assets;
  std::vector<uint32_t> companions;
};

Tables make_tables(ScenePart& whole) {
  std::ranges::sort(whole.assets, {}, &Asset::key);
  Tables tables;
  for (const Asset& asset : whole.assets) {
    if (tables.assets.empty() || tables.assets.back().asset.key != asset.key) {
      tables.assets.push_back({asset, 0});
    }
    if (tables.assets.back().asset.blob != asset.blob)
      throw BadInput("the scene's parts have two assets with the key {:016x}", asset.key);
  }

  // An asset is stored with one of the regions that use it, chosen at random so that shared assets
  // spread out.
  std::vector<uint64_t> best_draws(tables.assets.size());
  for (RegionSummary& region : whole.regions) {
    const auto first = static_cast<uint32_t>(tables.companions.size());
    std::ranges::sort(region.assets);
    region.assets.erase(std::unique(region.assets.begin(), region.assets.end()),
                        region.assets.end());
    for (const AssetKey key : region.assets) {
      const auto record = std::ranges::lower_bound(
          tables.assets, key, {}, [](const SceneIndex::AssetRecord& r) { return r.asset.key; });
      if (record == tables.assets.end() || record->asset.key != key)
        throw BadInput("the scene's parts lack the asset {:016x}, which a region uses", key);
      const auto index = static_cast<uint32_t>(record - tables.assets.begin());
      if (is_geometry(record->asset.kind)) tables.companions.push_back(index);
      if (const uint64_t draw = hash_of(key, region.blob.low); draw >= best_draws[index]) {
        best_draws[index] = draw;
        record->home = static_cast<uint32_t>(tables.regions.size());
      }
    }
    tables.regions.push_back({region.blob, region.bytes, first,
                              static_cast<uint32_t>(tables.companions.size()) - first});
  }
  return tables;
}

bool is_sound_texture(const Asset& asset) {
  const TextureShape& shape = asset.shape;
  return min(shape.width, shape.height) > 0 && max(shape.width, shape.height) <= kMaxTextureSide &&
         shape.format <= kLastTexelFormat && shape.blob_bytes() == asset.bytes;
}

// The box of a turned instance can stand far out from all geometry.
Box trimmed(const Box& bounds, std::span<const Vec3d> hull) {
  Box filled;
  for (const Vec3d point : hull) filled.add(to_float(point));
  return filled.empty() ? bounds : intersection(bounds, padded(filled));
}

std::vector<Vec3d> corners_of(const Box& box) {
  std::vector<Vec3d> corners;
  const std::array ends = {box.lower, box.upper};
  for (int corner = 0; corner < 8 && !box.empty(); ++corner)
    corners.push_back({ends[corner & 1].x, ends[corner >> 1 & 1].y, ends[corner >> 2].z});
  return corners;
}

// In the order of `encode_index`.
void read_sections(SectionReader& reader, SceneIndex::Sections& index) {
  reader.require_tag(kIndexTag);
  index.regions = reader.next<SceneIndex::RegionRecord>();
  index.assets = reader.next<SceneIndex::AssetRecord>();
  index.companions = reader.next<uint32_t>();
  index.lights = reader.next<EmissiveTriangle>();
  index.map = SceneMap::Sections::read(reader);
  index.names = {NameList(reader), NameList(reader)};
  const Header& header = reader.next_one<Header>();
  index.origin = header.origin;
  index.bounds = header.bounds;
  index.grid = header.grid;
  for (uint64_t i = 0; i < header.shot_count; ++i) {
    index.shots.push_back(
        {std::string(text_of(reader.next_bytes())), std::string(text_of(reader.next_bytes()))});
  }
  GrowingRecords<SceneCounts> counts;
  reader.read_optional(counts, 1);
  reader.require(!counts.empty(), "it is cut short");
  index.counts = counts[0];
  reader.read_optional(index.hull);
  reader.read_optional(index.light_anchors);
  reader.read_optional(index.allowed);
  reader.read_optional(index.has_motion);
  reader.read_optional(index.light_motions);
  reader.read_optional(index.lasting_hull);
  reader.read_optional(index.nests_glass);
  index.layers.read(reader);
  reader.require_end();
}

}  // namespace

Bytes encode_index(SceneDescription scene) {
  FERRY_ASSERT(!scene.shots.empty());
  ScenePart& whole = scene.whole;
  whole.trim_lights();
  std::ranges::sort(whole.lights, {}, &EmissiveTriangle::id);
  const Tables tables = make_tables(whole);
  const std::vector<Vec3f> anchors = anchor_of_each_light(scene);

  SectionWriter writer(kIndexTag);
  writer.add(tables.regions);
  writer.add(tables.assets);
  writer.add(tables.companions);
  writer.add(std::exchange(whole.lights, {}));
  const Box bounds = trimmed(SceneMap::encode(whole, writer), whole.hull);
  whole.names.materials.write(writer);
  whole.names.objects.write(writer);
  writer.add_one(Header{scene.origin, bounds, scene.grid, scene.shots.size()});
  for (const NamedShot& shot : scene.shots) {
    writer.add_bytes(bytes_of(shot.name));
    writer.add_bytes(bytes_of(shot.json));
  }
  writer.add_one(whole.counts);
  writer.add_optional(bytes_of(whole.hull));
  writer.add_optional(bytes_of(anchors));
  writer.add_optional(bytes_of(scene.allowed));
  writer.add_optional(Bytes(scene.has_motion ? 1 : 0, 1));
  writer.add_optional(bytes_of(scene.light_motions));
  if (scene.lasting_hull == whole.hull) scene.lasting_hull.clear();
  writer.add_optional(bytes_of(scene.lasting_hull));
  writer.add_optional(Bytes(scene.nests_glass ? 1 : 0, 1));
  scene.layers.write(writer);
  return std::move(writer).finish();
}

SceneIndex::SceneIndex(Bytes blob, const std::string& name)
    : blob_(std::move(blob)), name_(name), id_(BlobId::of(blob_)) {
  SectionReader reader(blob_, name);
  if (!released::convert(reader, stored_)) read_sections(reader, stored_);
  check(reader);
  map_ = SceneMap(stored_.map, static_cast<uint32_t>(regions().size()), reader, grid().is_wide());
  if (hull().empty()) stored_.hull = corners_of_bounds_ = corners_of(bounds());

  assets_by_key_.resize(std::bit_ceil(assets().size() * 4 + 1));
  for (uint32_t index = 0; const AssetRecord& record : assets()) {
    uint32_t& entry = assets_by_key_[place_of(record.asset.key)];
    reader.require(entry == 0 && record.home < max<size_t>(regions().size(), 1) &&
                       (record.asset.kind != AssetKind::kTexture || is_sound_texture(record.asset)),
                   "an asset's record makes no sense");
    entry = ++index;
  }
}

void SceneIndex::check(const SectionReader& reader) const {
  const double spacing = grid().spacing;
  reader.require(
      (spacing == 0 || (spacing >= AnchorGrid::kLeastSpacing && spacing <= 4 * kMaxCoordinate)) &&
          light_anchors().size() == (grid().is_wide() ? lights().size() : 0) &&
          std::ranges::all_of(light_anchors(), is_in_reach),
      "its anchors make no sense");
  reader.require(is_finite(origin()) && max_component(abs(origin())) <= 2 * kMaxCoordinate,
                 "its origin is out of range");
  reader.require(std::ranges::all_of(light_motions(), &RowMotion::is_sound),
                 "a light's motion makes no sense");
  reader.require(!shots().empty(), "it has no shot");
  reader.require(is_sound_hull(hull()) && is_sound_hull(lasting_hull()),
                 "its hull is out of range");

  // Nodes copy each region's companions, so ranges that overlap would swell far beyond the blob.
  size_t listed = 0;
  for (uint32_t region = 0; region < regions().size(); ++region) {
    reader.require(regions()[region].first_companion == listed &&
                       regions()[region].companion_count <= stored_.companions.size() - listed,
                   "a region's companions are not there");
    const std::span<const uint32_t> own = companions(region);
    reader.require(std::ranges::adjacent_find(own, std::greater_equal()) == own.end(),
                   "a region's companions are repeated, or out of order");
    listed += own.size();
  }
  for (const uint32_t companion : stored_.companions) {
    reader.require(companion < assets().size() && is_geometry(assets()[companion].asset.kind),
                   "a region's companion is not geometry");
  }
}

std::string_view index_tag_for(ByteView start) {
  return released::index_tag_of(start).value_or(kIndexTag);
}

NameList names_in(ByteView index, NameKind kind) {
  if (kind == NameKind::kAsset || kind == NameKind::kInstance) {
    SectionReader reader(index, "the scene's index");
    SceneIndex::Sections all;
    read_sections(reader, all);
    NameList names;
    for (const std::string_view name : StoredLayers::texts_in(
             kind == NameKind::kAsset ? all.layers.asset_names : all.layers.instance_names))
      names.add(name);
    return names;
  }
  // The regions, assets, companions and lights, and three of the map's. The materials come first.
  const int sections_before = kind == NameKind::kMaterial ? 7 : 8;
  std::string tag(kIndexTag);
  if (index.size() >= tag.size()) tag.back() = static_cast<char>(index[tag.size() - 1]);
  SectionReader reader(index, tag, "the scene's index");
  for (int section = 0; section < sections_before; ++section) reader.next_bytes();
  return NameList(reader);
}

uint64_t SceneIndex::resident_bytes() const {
  uint64_t bytes = blob_.size() + map_.table_bytes() + allocated_bytes(assets_by_key_);
  for (const auto& [name, json] : shots()) bytes += json.size();
  return bytes;
}

size_t SceneIndex::place_of(AssetKey key) const {
  const size_t mask = assets_by_key_.size() - 1;
  size_t place = scramble(key) & mask;
  while (assets_by_key_[place] != 0 && assets()[assets_by_key_[place] - 1].asset.key != key)
    place = (place + 1) & mask;
  return place;
}

uint32_t SceneIndex::find_asset(AssetKey key, AssetKind kind) const {
  const uint32_t entry = assets_by_key_[place_of(key)];
  if (entry == 0 || assets()[entry - 1].asset.kind != kind) {
    throw BadInput("{}: is damaged: it lacks the asset {:016x}, which the scene uses", name_, key);
  }
  return entry - 1;
}

uint64_t SceneIndex::geometry_bytes() const {
  uint64_t bytes = 0;
  for (const RegionRecord& region : regions()) bytes += region.bytes;
  for (const AssetRecord& record : assets()) {
    if (is_geometry(record.asset.kind) && !record.asset.is_paged_mask())
      bytes += record.asset.bytes;
  }
  return bytes;
}

uint64_t SceneIndex::texture_bytes() const {
  uint64_t bytes = 0;
  for (const AssetRecord& record : assets()) {
    if (!is_geometry(record.asset.kind) || record.asset.is_paged_mask())
      bytes += record.asset.bytes;
  }
  return bytes;
}

}  // namespace ferry
