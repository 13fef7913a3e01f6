// Traces scattered tiles of a 4K frame on one thread, with the whole scene in memory, for
// path_cost.py. For each number on its input it traces that tile, and prints the CPU seconds, the
// paths, the rays and a hash of the sums.
//
//   path_cost BAKED_FOLDER SHOT

#include <algorithm>
#include <iostream>

#include "base/system/resources.h"
#include "base/system/settled_bytes.h"
#include "base/units.h"
#include "render/local_tracer.h"
#include "scene/scene_folder.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr uint64_t kMemory = 3 * kGigabyte;
constexpr uint32_t kTileWidth = 16, kTileHeight = 8;

// The tiles follow Roberts' R2 sequence, so any first few cover the frame evenly.
PixelRect tile_numbered(const Shot& shot, uint32_t number) {
  const auto along = [&](double step, uint32_t room) {
    return static_cast<uint32_t>(std::fmod(0.5 + number * step, 1) * room);
  };
  const uint32_t x = along(0.7548776662466927, shot.width - kTileWidth);
  const uint32_t y = along(0.5698402909980532, shot.height - kTileHeight);
  return {x, y, x + kTileWidth, y + kTileHeight};
}

// A scene that has no shot of that name gives its first.
Shot shot_named(const SceneIndex& scene, const std::string& name) {
  if (scene.shots().empty()) throw BadInput("the scene has no shot");
  const auto named = std::ranges::find(scene.shots(), name, &NamedShot::name);
  Shot shot = parse_shot((named != scene.shots().end() ? *named : scene.shots()[0]).json, name);
  shot.width = 3840;
  shot.height = 2160;
  shot.samples = 64;
  shot.bounces = 8;
  return shot;
}

void serve(const SceneFolder& folder, const std::string& shot) {
  const SceneIndex& scene = *folder.index();
  SettledBytes::allow_huge_pages(kMemory);
  RegionCache regions(scene, folder, kMemory);
  PageCache pages(400 * kMegabyte);
  RegionCache::Reader reader(regions);
  for (uint32_t region = 0; region < scene.regions().size(); ++region) reader.get(region);
  const Frame frame(folder.index(), shot_named(scene, shot),
                    [&](const BlobId& id) { return folder.read(id); });
  LocalTracer tracer(frame, folder, regions, pages, Merging::kOn);

  for (uint32_t number = 0; std::cin >> number;) {
    TileSums tile(tile_numbered(frame.shot, number), frame.film);
    const uint64_t paths = tracer.counts().paths, rays = tracer.counts().rays;
    const double start = cpu_seconds_used();
    tracer.add_samples(0, frame.shot.samples, tile);
    std::cout << cpu_seconds_used() - start << ' ' << tracer.counts().paths - paths << ' '
              << tracer.counts().rays - rays << ' ' << hash_bytes(bytes_of<Sum>(tile.sums()))
              << '\n'
              << std::flush;
  }
}

}  // namespace
}  // namespace ferry

int main(int argc, char** argv) {
  try {
    if (argc != 3) throw ferry::BadInput("usage: path_cost BAKED_FOLDER SHOT");
    ferry::serve(ferry::SceneFolder(argv[1]), argv[2]);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
