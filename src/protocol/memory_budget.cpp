#include "protocol/memory_budget.h"

#include "render/cache/light_cache.h"
#include "shading/lights/link_sets.h"
#include "shading/shot/light_cache_shot.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr uint64_t kProgramBytes = 24 * kMegabyte;
constexpr uint64_t kThreadBytes = kMegabyte;
constexpr uint64_t kEmitterBytes = 400;
constexpr uint64_t kLeastSkyGridBytes = 8 * kKilobyte;
constexpr uint64_t kMostSkyGridBytes = 1300 * kKilobyte;
constexpr uint64_t kSkyGridBytesPerImageByte = 40;  // A grid is at least 32 cells each way.
constexpr uint64_t kParsingFactor = 6;
// What the parser takes beyond that for the records that have little text.
constexpr uint64_t kParsedSettingBytes = 220;
constexpr uint64_t kParsedKeyBytes = 48;
constexpr uint64_t kTileRecordBytes = 160;
constexpr uint64_t kLeastKeptTiles = 1
                                     << 13;   // A 4K frame, which the program's share has room for.
constexpr uint64_t kMostKeptTiles = 1 << 20;  // A whole plan must fit in one message.
// A tile's unit, and its states and their copies: those that are added up, sent to the other
// keeper, received from another, written to the disk, and developed for a client.
constexpr uint64_t kTilesInHand = 8;

// The spare room of a long list is never touched, and so takes no memory.
uint64_t used_bytes(const auto&... lists) { return (std::span(lists).size_bytes() + ...); }

uint64_t text_bytes(const std::string& text) {
  constexpr uint64_t kAllocationBytes = 24;
  return text.size() > std::string().capacity() ? text.size() + kAllocationBytes : 0;
}

uint64_t light_bytes(const Light& light) {
  uint64_t bytes =
      allocated_bytes(light.motion, light.dark, light.blockers) + text_bytes(light.name);
  for (const LinkSets::Key key : {&Light::illuminates, &Light::shadowed_by}) {
    if (!(light.*key)) continue;
    for (const std::string& pattern : *(light.*key))
      bytes += sizeof(std::string) + text_bytes(pattern);
  }
  if (const MeshShape* mesh = mesh_of(light)) {
    bytes += allocated_bytes(mesh->positions, mesh->triangles);
    for (const std::vector<Vec3d>& key : mesh->deformation) bytes += allocated_bytes(key);
  }
  return bytes;
}

}  // namespace

MemoryBudget::MemoryBudget(uint64_t cap, uint32_t threads, uint64_t tls_bytes) {
  const uint64_t percent = (cap - min(cap / 4 * 3, kProgramBytes + threads * kThreadBytes)) / 100;
  scene = 58 * percent;
  frames = 36 * percent;
  shot_cache = min(2 * percent, 256 * kMegabyte);
  pages = 16 * percent - min(tls_bytes, 8 * percent);
  // With this much a home can keep every ray that its window allows.
  rays = min(7 * percent, 128 * kMegabyte * threads);
  sending = min(rays / 3, 12 * kMegabyte * threads);
  tracers = threads * kThreadBytes + 4 * percent;
  sockets = 12 * percent;
  units = min(3 * percent, 16 * kMegabyte * threads);
  // A large worker has no use for all of those two shares.
  kept_hits = (10 * percent - rays - units) / 4 * 3;
  kept_tiles = clamp(sockets / 2 / kTileRecordBytes, kLeastKeptTiles, kMostKeptTiles);
}

uint64_t MemoryBudget::frame_bytes(const Shot& shot, uint64_t json_bytes, uint64_t table_lights,
                                   uint64_t image_bytes) {
  uint64_t emitters = table_lights / 2;  // The index has their geometry already.
  emitters += shot.emitters.size();
  uint64_t parsing = json_bytes * kParsingFactor +
                     (shot.objects.size() + shot.emitters.size()) * kParsedSettingBytes;
  uint64_t skies = 0;
  for (const Light& light : shot.lights) {
    parsing += light.motion.size() * kParsedKeyBytes;
    const auto* sky = std::get_if<EnvironmentLight>(&light.source);
    if (sky != nullptr && !sky->image.empty()) ++skies;
    const auto* spot = std::get_if<SpotLight>(&light.source);
    if (spot != nullptr && spot->has_shown_ball()) ++emitters;
    if (spot != nullptr && !spot->doors.are_open()) ++emitters;
    const auto* area = std::get_if<AreaLight>(&light.source);
    emitters += area != nullptr ? emitter_count(*area) : 1;
    if (area != nullptr && !area->beam.is_even()) ++emitters;
    if (const MeshShape* mesh = mesh_of(light); mesh != nullptr && changes_shape(light))
      emitters += mesh->triangles.size() + mesh->positions.size() * mesh->deformation.size() / 8;
    emitters += 2 * light.blockers.size();
  }
  // Skies share an image, but each has a grid of its own. The first is among the three copies.
  const uint64_t grid =
      clamp(image_bytes * kSkyGridBytesPerImageByte, kLeastSkyGridBytes, kMostSkyGridBytes);
  const uint64_t grids = (skies - min<uint64_t>(skies, 1)) * grid;
  uint64_t links = 0;
  for (const LinkSets::Key key : {&Light::illuminates, &Light::shadowed_by})
    links += LinkTable::most_bytes(LinkSets(shot.lights, key).lists().size());
  return max(emitters * kEmitterBytes, parsing) + image_bytes * 3 + grids + links +
         shot_bytes(shot) + film_bytes(shot, FilmLayout(shot)) + light_cache_bytes(shot);
}

uint64_t MemoryBudget::light_cache_bytes(const Shot& shot) {
  return uses_light_cache(shot) ? 2 * LightCache::most_bytes(training_shot(bare_shot(shot))) : 0;
}

uint64_t MemoryBudget::shot_bytes(const Shot& shot) {
  uint64_t bytes = used_bytes(shot.lights, shot.materials, shot.objects, shot.emitters);
  for (const Light& light : shot.lights) bytes += light_bytes(light);
  for (const MaterialOverride& material : shot.materials) bytes += text_bytes(material.name);
  for (const ObjectSetting& object : shot.objects) bytes += text_bytes(object.name);
  for (const EmitterSetting& emitter : shot.emitters) bytes += text_bytes(emitter.name);
  return bytes;
}

uint64_t MemoryBudget::tile_bytes(const Shot& shot, const FilmLayout& film) {
  return film_tiles(shot.window()).rect(0).area() * film.pixel_bytes();
}

uint64_t MemoryBudget::film_bytes(const Shot& shot, const FilmLayout& film) {
  const uint64_t tile = tile_bytes(shot, film);
  return kTilesInHand * (tile - min(tile, kMostPieceBytes));
}

}  // namespace ferry
