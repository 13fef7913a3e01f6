#include "scene/scene_part.h"

#include <algorithm>

#include "base/formats.h"
#include "base/math/saturating.h"
#include "base/sections.h"

namespace ferry {
namespace {

struct RegionHeader {
  BlobId blob;
  uint64_t bytes;
  AssetKey prototype;
};

bool is_sound(const Box& box) {
  constexpr float kReach = 4 * kMaxCoordinate;  // From an origin at the far side, with padding.
  for (int axis = 0; axis < 3; ++axis) {
    if (!(-kReach <= box.lower[axis] && box.lower[axis] <= box.upper[axis] &&
          box.upper[axis] <= kReach))
      return false;
  }
  return true;
}

template <typename T>
void append(std::vector<T>& to, std::vector<T>& from) {
  to.insert(to.end(), std::make_move_iterator(from.begin()), std::make_move_iterator(from.end()));
}

}  // namespace

SceneCounts& SceneCounts::operator+=(const SceneCounts& other) {
  bricks += other.bricks;
  triangles += other.triangles;
  instances += other.instances;
  instanced_triangles = saturating_sum(instanced_triangles, other.instanced_triangles);
  emissive_triangles = saturating_sum(emissive_triangles, other.emissive_triangles);
  return *this;
}

LightPrecedence precedence_of(const EmissiveTriangle& light) {
  const Corners& p = light.corners;
  const auto area =
      static_cast<float>(length(cross(to_double(p[1] - p[0]), to_double(p[2] - p[0]))));
  const float sides = light.both_sides != 0 ? 2 : 1;
  // Every shot has the same rows, so a colour beyond Rec. 709 counts as it does in that space.
  const auto [red, green, blue] = light.emission;
  const Rgb emission{max(red, 0.0f), max(green, 0.0f), max(blue, 0.0f)};
  return {-area * average(emission) * light.mean_texture * sides, light.id};
}

void ScenePart::join(ScenePart other) {
  append(regions, other.regions);
  append(assets, other.assets);
  append(lights, other.lights);
  append(hull, other.hull);
  counts += other.counts;
  names.materials.join(other.names.materials);
  names.objects.join(other.names.objects);
  if (lights.size() > kMaxTableLights + kMaxTableLights / 4) trim_lights();
}

void ScenePart::trim_lights() {
  if (lights.size() <= kMaxTableLights) return;
  std::ranges::nth_element(lights, lights.begin() + kMaxTableLights, {}, precedence_of);
  lights.resize(kMaxTableLights);
}

bool is_sound_hull(std::span<const Vec3d> hull) {
  return std::ranges::all_of(hull, [](Vec3d point) {
    return is_finite(point) && max_component(abs(point)) <= 4 * kMaxCoordinate;
  });
}

Bytes encode_part(const ScenePart& part) {
  SectionWriter writer(kPartTag);
  writer.add_one(part.counts);
  writer.add(part.assets);
  writer.add(part.lights);
  part.names.materials.write(writer);
  part.names.objects.write(writer);
  writer.add_one(uint64_t{part.regions.size()});
  for (const RegionSummary& region : part.regions) {
    writer.add_one(RegionHeader{region.blob, region.bytes, region.prototype});
    writer.add(region.boxes);
    writer.add(region.assets);
  }
  if (!part.hull.empty()) writer.add(part.hull);
  return std::move(writer).finish();
}

ScenePart decode_part(ByteView blob, const std::string& name) {
  SectionReader reader(blob, kPartTag, name);
  ScenePart part;
  part.counts = reader.next_one<SceneCounts>();
  part.assets = reader.next_copy<Asset>();
  part.lights = reader.next_copy<EmissiveTriangle>();
  part.names = {NameList(reader), NameList(reader)};
  for (uint64_t left = reader.next_one<uint64_t>(); left > 0; --left) {
    const RegionHeader header = reader.next_one<RegionHeader>();
    part.regions.push_back({header.blob, header.bytes, header.prototype, reader.next_copy<Box>(),
                            reader.next_copy<AssetKey>()});
  }
  if (!reader.at_end()) part.hull = reader.next_copy<Vec3d>();
  reader.require(is_sound_hull(part.hull), "its hull is out of range");
  const auto has_sound_boxes = [](const RegionSummary& region) {
    return std::ranges::all_of(region.boxes, is_sound);
  };
  reader.require(std::ranges::all_of(part.regions, has_sound_boxes),
                 "a box is empty or out of range");
  return part;
}

}  // namespace ferry
