// What a top gains on one thread, frame after frame from cold, with its build counted.
// A plain tracer and a merging one take turns on the same tiles, so that a busy machine slows both
// alike, and their sums are compared. A crop stands for one worker's part of a farm's frame.
//
//   merge_gain BAKED_FOLDER SHOT WIDTH HEIGHT SAMPLES FRAMES [X0 Y0 X1 Y1]

#include <algorithm>

#include "base/system/resources.h"
#include "base/system/settled_bytes.h"
#include "base/units.h"
#include "render/film/tile_grid.h"
#include "render/local_tracer.h"
#include "scene/scene_folder.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr uint64_t kMemory = 8 * kGigabyte;
constexpr uint32_t kTileSide = 32;

struct Contestant {
  Contestant(const Frame& frame, const SceneFolder& folder, RegionCache& regions, PageCache& pages,
             Merging merging)
      : tracer(frame, folder, regions, pages, merging) {}

  std::vector<Sum> trace(const Frame& frame, const PixelRect& rect) {
    TileSums tile(rect, frame.film);
    const double start = cpu_seconds_used();
    tracer.add_samples(0, frame.shot.samples, tile);
    seconds += cpu_seconds_used() - start;
    return {tile.sums().begin(), tile.sums().end()};
  }
  double microseconds_a_path() const {
    return 1e6 * seconds / static_cast<double>(tracer.counts().paths);
  }

  LocalTracer tracer;
  double seconds = 0;
};

void compare(const Frame& frame, const SceneFolder& folder, RegionCache& regions,
             PageCache& pages) {
  Contestant plain(frame, folder, regions, pages, Merging::kOff);
  Contestant merging(frame, folder, regions, pages, Merging::kOn);
  const TileGrid grid(frame.shot.window(), kTileSide);
  for (uint32_t tile = 0; tile < grid.count(); ++tile) {
    // Whichever goes first reads the tile's texture pages for both.
    Contestant& first = tile % 2 == 0 ? plain : merging;
    Contestant& second = tile % 2 == 0 ? merging : plain;
    const std::vector<Sum> sums = first.trace(frame, grid.rect(tile));
    if (second.trace(frame, grid.rect(tile)) != sums) throw Failure("tile {} differs", tile);
  }
  const TraceCounts& counts = merging.tracer.counts();
  fmt::print("  {:.2f} to {:.2f} us a path, {:.2f}x, {}% merged", plain.microseconds_a_path(),
             merging.microseconds_a_path(), plain.seconds / merging.seconds,
             100 * counts.merged_rays / counts.rays);
}

void run(const std::vector<std::string>& args) {
  const auto number = [&](size_t place) { return static_cast<uint32_t>(std::stoul(args[place])); };
  const SceneFolder folder(args[0]);
  const SceneIndex& scene = *folder.index();
  const auto named = std::ranges::find(scene.shots(), args[1], &NamedShot::name);
  if (named == scene.shots().end()) throw BadInput("the scene has no shot {}", args[1]);
  Shot shot = parse_shot(named->json, args[1]);
  shot.width = number(2);
  shot.height = number(3);
  shot.samples = number(4);
  shot.bounces = 8;
  if (args.size() == 10) shot.crop = {number(6), number(7), number(8), number(9)};

  SettledBytes::allow_huge_pages(kMemory);
  RegionCache regions(scene, folder, kMemory);
  PageCache pages(kMemory);
  RegionCache::Reader reader(regions);
  for (uint32_t region = 0; region < scene.regions().size(); ++region) reader.get(region);
  for (shot.seed = 0; shot.seed < number(5); ++shot.seed) {
    const Frame frame(folder.index(), shot, [&](const BlobId& id) { return folder.read(id); });
    compare(frame, folder, regions, pages);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace ferry

int main(int argc, char** argv) {
  try {
    if (argc != 7 && argc != 11) {
      throw ferry::BadInput(
          "usage: merge_gain BAKED_FOLDER SHOT WIDTH HEIGHT SAMPLES FRAMES [X0 Y0 X1 Y1]");
    }
    ferry::run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
