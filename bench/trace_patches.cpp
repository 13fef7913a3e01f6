// Traces some square patches of a frame, for bench/time_to_clean.py, which writes the job. It
// trains any light cache once for them all. At each of the job's counts of samples it writes the
// patches, one under another and denoised too, to PREFIX.COUNT.exr. It prints the CPU times as
// JSON.
//
//   trace_patches JOB.json

#include <tbb/enumerable_thread_specific.h>
#include <tbb/global_control.h>
#include <tbb/parallel_for.h>

#include <nlohmann/json.hpp>

#include "base/system/file.h"
#include "base/system/resources.h"
#include "base/system/settled_bytes.h"
#include "base/units.h"
#include "client/finishing/denoiser.h"
#include "render/cache/training.h"
#include "render/image/exr.h"
#include "render/local_tracer.h"
#include "render/shot_text.h"
#include "scene/scene_folder.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kMemory = 8 * kGigabyte;
constexpr uint32_t kTileSide = 16;

double cpu_seconds_of(const auto& work) {
  const double start = cpu_seconds_used();
  work();
  return cpu_seconds_used() - start;
}

struct Scene {
  explicit Scene(const std::string& path) : folder(path) {
    RegionCache::Reader reader(regions);
    for (uint32_t region = 0; region < folder.index()->regions().size(); ++region)
      reader.get(region);
  }

  Frame frame_of(const Shot& shot, std::shared_ptr<const Bytes> table = nullptr) const {
    return {folder.index(), shot, [&](const BlobId& id) { return folder.read(id); },
            std::move(table)};
  }
  tbb::enumerable_thread_specific<LocalTracer> tracers_of(const Frame& frame) {
    return {std::cref(frame), std::cref(folder), std::ref(regions), std::ref(pages), Merging::kOn};
  }

  const SceneFolder folder;
  PageCache pages{kMemory};
  RegionCache regions{*folder.index(), folder, kMemory, &pages};
};

std::shared_ptr<const Bytes> train(Scene& scene, const Shot& shot) {
  const Frame frame = scene.frame_of(training_shot(shot));
  auto tracers = scene.tracers_of(frame);
  return std::make_shared<const Bytes>(train_light_cache(
      frame.shot, kMemory, [&](TileSums& tile) { tracers.local().add_samples(0, 1, tile); }));
}

// The tiles are those of each patch in turn.
Image strip_of(const Frame& frame, std::span<const TileSums> tiles, uint32_t side,
               uint32_t samples) {
  const uint32_t across = side / kTileSide;
  const auto rows = static_cast<uint32_t>(tiles.size() / across * kTileSide);
  Image strip = image_header(frame.shot, {}).blank({0, 0, side, rows});
  strip.width = side;
  strip.height = rows;
  const TileGrid grid(strip.window, kTileSide);
  for (uint32_t i = 0; i < tiles.size(); ++i) {
    TileSums moved(grid.rect(i), frame.film);
    std::ranges::copy(tiles[i].sums(), moved.sums().begin());
    develop(frame.film, moved, samples, strip);
  }
  return strip;
}

Json run(const Json& job) {
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism,
                                    job.at("threads").get<size_t>());
  SettledBytes::allow_huge_pages(kMemory);
  Scene scene(job.at("scene"));
  const Shot shot =
      ShotText(job.at("shot").dump(), "the job").lay_over(scene.folder.index()->shots(), {}).shot;
  std::shared_ptr<const Bytes> table;
  Json report;
  report["training_s"] = cpu_seconds_of([&] {
    if (uses_light_cache(shot)) table = train(scene, shot);
  });
  report["table_bytes"] = table ? table->size() : 0;

  const Frame frame = scene.frame_of(shot, table);
  const uint32_t side = job.at("side");
  std::vector<TileSums> tiles;
  for (const auto& [x, y] : job.at("patches").get<std::vector<std::array<uint32_t, 2>>>()) {
    const TileGrid grid({x, y, x + side, y + side}, kTileSide);
    for (uint32_t i = 0; i < grid.count(); ++i) tiles.emplace_back(grid.rect(i), frame.film);
  }
  auto tracers = scene.tracers_of(frame);
  const auto add_samples = [&](std::vector<TileSums>& to, uint32_t first, uint32_t end) {
    tbb::parallel_for(size_t{0}, to.size(),
                      [&](size_t i) { tracers.local().add_samples(first, end, to[i]); });
  };
  // Other samples bring in the texture pages, and build the top.
  std::vector<TileSums> unused = tiles;
  add_samples(unused, kMaxSamples - 2, kMaxSamples);

  const Denoiser denoiser = Denoiser::installed();
  uint32_t done = 0;
  for (const uint32_t count : job.at("counts")) {
    report["tracing_s"].push_back(cpu_seconds_of([&] { add_samples(tiles, done, count); }));
    Image strip = strip_of(frame, tiles, side, done = count);
    report["denoising_s"].push_back(cpu_seconds_of([&] { denoiser.denoise(strip, kMemory); }));
    write_exr(strip, fmt::format("{}.{}.exr", job.at("prefix").get<std::string>(), count));
  }
  TraceCounts counts;
  for (const LocalTracer& tracer : tracers) counts.add(tracer.counts());
  report["rays_a_path"] = static_cast<double>(counts.rays) / static_cast<double>(counts.paths);
  return report;
}

}  // namespace
}  // namespace ferry

int main(int argc, char** argv) {
  try {
    if (argc != 2) throw ferry::BadInput("usage: trace_patches JOB.json");
    const ferry::Bytes job = ferry::read_file(argv[1]);
    fmt::print("{}\n", ferry::run(nlohmann::json::parse(job)).dump());
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
