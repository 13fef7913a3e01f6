// What kept hits and trails gain under new lights, and what they cost a new view, on one thread of
// a worker that has the whole scene. A tracer that keeps nothing and one that does take turns on
// the same rows of a 4K frame, so that a busy machine slows both alike, and their sums are
// compared.
//
//   relight_gain BAKED_FOLDER SHOT TILES SAMPLES [CHANGES_AS_JSON]

#include "base/system/resources.h"
#include "base/system/settled_bytes.h"
#include "scene/scene_folder.h"
#include "shading/shot/shot_json.h"
#include "simulator/relight.h"
#include "worker/trace/bundle_tracer.h"

namespace ferry {
namespace {

constexpr uint64_t kMemory = 8 * kGigabyte;
constexpr uint32_t kPathsInATurn = 1024;
constexpr uint32_t kPathsInAHeat = 16 * kPathsInATurn;

class Bench {
 public:
  Bench(const std::string& folder, uint32_t tiles) : folder_(folder), tiles_(tiles) {}

  const SceneIndex& index() const { return *folder_.index(); }

  void compare(std::string_view title, const Shot& shot, const std::shared_ptr<CastTable>& table) {
    const auto frame = std::make_shared<Frame>(folder_.index(), shot,
                                               [&](const BlobId& id) { return folder_.read(id); });
    BundleTracer plain({.scene = scene_, .frame = frame}, 0);
    BundleTracer keeping({.id = ++jobs_ << 32, .scene = scene_, .frame = frame, .casts = table}, 0);
    std::array<Tally, 2> tallies;
    const TileGrid grid = film_tiles(shot.window());
    double paths = 0;
    for (uint32_t tile = 0, heat = 0; tile < tiles_; ++tile) {
      const PixelRect rect = grid.rect(scramble(tile + 1) % grid.count());
      std::vector<TileSums> sums(2, {rect, frame->film});
      const auto count = static_cast<uint32_t>(rect.area() * shot.samples);
      for (uint32_t first = 0; first < count; first += kPathsInAHeat, ++heat) {
        const PathRange range{rect, 0, shot.samples, first, min(kPathsInAHeat, count - first)};
        for (const uint32_t who : {heat % 2, 1 - heat % 2})
          trace(who == 0 ? plain : keeping, range, sums[who], tallies[who]);
      }
      if (!std::ranges::equal(sums[0].sums(), sums[1].sums())) throw Failure("the sums differ");
      paths += count;
    }
    fmt::print(
        "{:<12} {:5.2f} to {:5.2f} us a path, {:.3f}x, {:3}% of rays reused, {:.0f} B a path\n",
        title, 1e6 * tallies[0].seconds / paths, 1e6 * tallies[1].seconds / paths,
        tallies[0].seconds / tallies[1].seconds, 100 * tallies[1].reused / tallies[0].rays,
        static_cast<double>(table ? table->bytes() : 0) / paths);
  }

 private:
  struct Tally {
    double seconds = 0;
    uint64_t rays = 0;
    uint64_t reused = 0;
  };

  void trace(BundleTracer& tracer, PathRange range, TileSums& sums, Tally& tally) {
    const double start = cpu_seconds_used();
    for (const uint32_t end = range.first_path + range.paths; range.first_path < end;
         range.first_path += kPathsInATurn) {
      range.paths = min(kPathsInATurn, end - range.first_path);
      for (Bundle inbox({}, range); inbox.ray_count() > 0;) {
        const TraceOutput output = tracer.trace({&inbox, 1}, routes_, nullptr);
        tally.rays += output.rays;
        tally.reused += output.reused_paths + output.reused_shadows;
        inbox = settle(output, sums);
      }
    }
    tally.seconds += cpu_seconds_used() - start;
  }

  // Returns the rays that had to wait for the disk.
  Bundle settle(const TraceOutput& output, TileSums& sums) {
    if (!output.error.empty()) throw Failure("{}", output.error);
    Bundle waiting;
    output.runs.for_each_run([&](WorkerNumber /*to*/, const Run& run) {
      if (run.kind == RunKind::kRays) {
        waiting.add({}, run.records, RayRecord::measure(run.records, run.records.size()).rays);
      } else {
        add_results(run.records, 0, sums);
      }
    });
    for (const ParkedHit& parked : output.parked) {
      for (const TexelRead& read : parked.reads) fetch(read);
      waiting.add({}, parked.path, parked.hit, parked.instance ? &*parked.instance : nullptr);
    }
    return waiting;
  }

  void fetch(const TexelRead& read) {
    const BlobId& texture = index().assets()[read.asset].asset.blob;
    if (pages_.contains(texture, read.quad.page.offset)) return;
    Bytes page(read.quad.page.bytes);
    folder_.read_part(texture, read.quad.page.offset, page);
    pages_.insert(texture, read.quad.page.offset, page);
  }

  const SceneFolder folder_;
  const uint32_t tiles_;
  JobId jobs_ = 0;
  PageCache pages_{kMemory};
  const std::shared_ptr<LoadedScene> scene_ = std::make_shared<LoadedScene>(
      folder_.index(), folder_, std::make_shared<RegionPool>(kMemory), pages_);
  const Routes routes_{std::vector<WorkerNumber>(index().regions().size()),
                       decltype(Routes::replicas)(index().regions().size())};
};

void tint(Light& light) {
  if (std::holds_alternative<EnvironmentLight>(light.source)) return;
  light.temperature = light.temperature.value_or(6500) - 1000;
  light.exposure += 0.3f;
}

void run(const std::vector<std::string>& args) {
  SettledBytes::allow_huge_pages(kMemory);
  Bench bench(args[0], static_cast<uint32_t>(std::stoul(args[2])));
  const auto named = std::ranges::find(bench.index().shots(), args[1], &NamedShot::name);
  if (named == bench.index().shots().end()) throw BadInput("the scene has no shot {}", args[1]);
  Shot shot = parse_shot(named->json, args[1]);
  shot.width = 3840;
  shot.height = 2160;
  shot.samples = static_cast<uint32_t>(std::stoul(args[3]));
  shot.bounces = 8;
  shot.clamp = 0;  // Only a home can clamp a sample that has waited for the disk.

  if (args.size() > 4) shot = parse_shot(args[4], "the changes", shot);

  bench.compare("Cold", shot, nullptr);
  bench.compare("Control", shot, nullptr);
  const auto open = [] {
    auto table = std::make_shared<CastTable>();
    table->set_limit(kMemory, kMemory / 2);
    return table;
  };
  const std::shared_ptr<CastTable> first = open();
  bench.compare("First view", shot, first);
  const std::shared_ptr<CastTable> table = open();
  table->succeed(first);
  bench.compare("New view", shot, table);
  simulator::move_lights(shot);
  bench.compare("Lights moved", shot, table);
  simulator::move_lights(shot);
  bench.compare("Moved again", shot, table);
  std::ranges::for_each(shot.lights, tint);
  bench.compare("Tinted", shot, table);
  std::ranges::for_each(shot.lights, tint);
  bench.compare("Tinted again", shot, table);
}

}  // namespace
}  // namespace ferry

int main(int argc, char** argv) {
  try {
    if (argc != 5 && argc != 6)
      throw ferry::BadInput(
          "usage: relight_gain BAKED_FOLDER SHOT TILES SAMPLES [CHANGES_AS_JSON]");
    ferry::run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
