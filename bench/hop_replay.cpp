// Estimates how often rays would be forwarded if workers held replicas, by tracing paths once and
// replaying the regions that they visit.
//
// Workers own contiguous runs of regions. Each is home to a compact patch of the screen, and also
// holds the regions that the pilot paths of that patch visit most, for their bytes. Other paths are
// scored: a ray hops whenever its next region is not held where it is.

#include <algorithm>
#include <numeric>

#include "base/math/hilbert.h"
#include "base/sampling/random.h"
#include "render/cast/ray_caster.h"
#include "render/local_tracer.h"
#include "scene/scene_folder.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr uint32_t kGridColumns = 480;
constexpr uint32_t kGridRows = 270;
constexpr uint32_t kPilotSamples = 2;
constexpr uint64_t kRegionMemory = uint64_t{6} << 30;

// A shadow ray starts where its path is, and does not move the path.
enum class Traveller : uint8_t { kPath, kNewShadow, kShadow };

struct Visit {
  uint32_t region;
  Traveller traveller;
};

struct Trace {
  uint32_t home;
  std::vector<Visit> visits;
};

class Recorder final : private ShadingSource, private RegionFinder {
 public:
  Recorder(const Frame& frame, const BlobSource& blobs)
      : frame_(frame),
        blobs_(blobs),
        cache_(*frame.scene, blobs, kRegionMemory),
        regions_(cache_),
        counter_(frame.scene->regions().size()),
        caster_(frame.scene->map(), *this, counter_),
        shader_(frame, *this) {}

  std::vector<Visit> record(Pixel pixel, uint32_t sample) {
    visits_.clear();
    for (std::optional<PathRay> path = start_path(frame_, {pixel, static_cast<uint16_t>(sample)});
         path;) {
      caster_.carried().clear();
      const Hit hit = follow(Cast::of_path(path->ray, {}), Traveller::kPath);
      if (hit.is_primitive()) visits_.push_back({hit.site, Traveller::kPath});
      RayEnd end(*path, hit);
      Scatter scatter;
      shader_.shade({&end, 1}, [&](std::span<Landing> one) { scatter = one[0].scatter; });
      for (const ShadowRay& shadow : scatter.shadows)
        follow(Cast::of_shadow(shadow), Traveller::kNewShadow);
      path = scatter.next;
    }
    return visits_;
  }

 private:
  Hit follow(Cast cast, Traveller traveller) {
    for (at_hand_ = kNoSite;; at_hand_ = cast.cursor.site) {
      caster_.cast({&cast, 1});
      if (cast.cursor.site == kNoSite) return cast.hit;
      visits_.push_back({cast.cursor.site, traveller});
      if (traveller == Traveller::kNewShadow) traveller = Traveller::kShadow;
    }
  }

  // With one region at a time, a ray has to stop for each that it needs.
  const ResidentRegion* find(uint32_t region) override {
    return region == at_hand_ ? &regions_.get(region) : nullptr;
  }
  uint64_t releases() const override { return regions_.releases(); }

  SiteGeometry geometry_of(const Hit& hit) override {
    return {hit.site, caster_.carried().instance_of(hit, frame_.scene->map()),
            regions_.get(hit.site)};
  }
  void release_geometry() override { regions_.release(); }

  void read(std::span<TexelRead> reads) override {
    for (auto& [asset, quad, texels] : reads) {
      page_.resize(quad.page.bytes);
      blobs_.read_part(frame_.scene->assets()[asset].asset.blob, quad.page.offset, page_);
      texels = quad.read(page_);
    }
  }

  const Frame& frame_;
  const BlobSource& blobs_;
  RegionCache cache_;
  RegionCache::Reader regions_;
  VisitCounter counter_;
  RayCaster caster_;
  Shader shader_;
  Site at_hand_ = kNoSite;
  std::vector<Visit> visits_;
  std::vector<uint8_t> page_;
};

std::vector<Trace> record_paths(const Frame& frame, const BlobSource& blobs, uint32_t workers,
                                uint32_t first_sample, uint32_t samples) {
  Recorder recorder(frame, blobs);
  const std::vector<uint32_t> order = hilbert_order(kGridColumns, kGridRows);
  std::vector<Trace> traces;
  for (size_t i = 0; i < order.size(); ++i) {
    const Pixel pixel = {
        static_cast<uint16_t>(order[i] % kGridColumns * frame.shot.width / kGridColumns),
        static_cast<uint16_t>(order[i] / kGridColumns * frame.shot.height / kGridRows)};
    const auto home = static_cast<uint32_t>(i * workers / order.size());
    for (uint32_t sample = first_sample; sample < first_sample + samples; ++sample)
      traces.push_back({home, recorder.record(pixel, sample)});
  }
  return traces;
}

// For each region, its owner and then those who have replicas.
using Holders = std::vector<std::vector<uint32_t>>;

Holders place(const SceneIndex& scene, std::span<const Trace> pilot, uint32_t workers,
              double replica_share) {
  const auto regions = scene.regions();
  double total = 0;
  for (const auto& region : regions) total += region.bytes;
  Holders holders;
  double dealt = 0;
  for (const auto& region : regions) {
    holders.push_back({static_cast<uint32_t>((dealt + region.bytes / 2.0) / total * workers)});
    dealt += region.bytes;
  }

  std::vector worths(workers, std::vector<double>(regions.size()));
  for (const Trace& trace : pilot) {
    for (const Visit& visit : trace.visits)
      worths[trace.home][visit.region] += 1.0 / regions[visit.region].bytes;
  }
  for (uint32_t worker = 0; worker < workers; ++worker) {
    std::vector<uint32_t> order(regions.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater(), [&](uint32_t r) { return worths[worker][r]; });
    double room = replica_share * total;
    for (const uint32_t region : order) {
      if (holders[region][0] == worker || regions[region].bytes > room) continue;
      holders[region].push_back(worker);
      room -= regions[region].bytes;
    }
  }
  return holders;
}

void replay(const char* title, std::span<const Trace> traces, const Holders& holders,
            uint32_t workers, bool misses_go_to_owner) {
  Random random(0);
  std::vector<double> loads(workers);
  double hops = 0;
  for (const Trace& trace : traces) {
    uint32_t path_at = trace.home;
    uint32_t shadow_at = trace.home;
    for (const auto [region, traveller] : trace.visits) {
      if (traveller == Traveller::kNewShadow) shadow_at = path_at;
      uint32_t& at = traveller == Traveller::kPath ? path_at : shadow_at;
      const std::vector<uint32_t>& choices = holders[region];
      if (std::ranges::find(choices, at) == choices.end()) {
        at = choices[misses_go_to_owner ? 0 : random.below(static_cast<uint32_t>(choices.size()))];
        ++hops;
      }
      ++loads[at];
    }
  }
  fmt::print("{:34}{:5.2f} hops a path, busiest worker {:.1f} times the mean\n", title,
             hops / traces.size(),
             std::ranges::max(loads) * workers / std::reduce(loads.begin(), loads.end()));
}

void run(const SceneFolder& folder, const std::string& shot_name, uint32_t workers) {
  const SceneIndex& scene = *folder.index();
  const auto shot = std::ranges::find(scene.shots(), shot_name, &NamedShot::name);
  if (shot == scene.shots().end()) throw BadInput("the scene has no shot named {}", shot_name);
  if (workers == 0) throw BadInput("a farm has one worker or more");
  const Frame frame(folder.index(), parse_shot(shot->json, shot_name),
                    [&](const BlobId& id) { return folder.read(id); });
  const std::vector<Trace> pilot = record_paths(frame, folder, workers, 0, kPilotSamples);
  const std::vector<Trace> scored = record_paths(frame, folder, workers, kPilotSamples, 1);

  std::vector<uint64_t> visits(scene.regions().size());
  for (const Trace& trace : scored) {
    for (const Visit& visit : trace.visits) ++visits[visit.region];
  }
  std::ranges::sort(visits, std::greater());
  std::partial_sum(visits.begin(), visits.end(), visits.begin());
  fmt::print("{} of {} regions get 90% of the visits\n",
             std::ranges::lower_bound(visits, visits.back() * 9 / 10) - visits.begin() + 1,
             visits.size());

  const Holders replicated = place(scene, pilot, workers, 0.02);
  replay("No replicas", scored, place(scene, pilot, workers, 0), workers, true);
  replay("2%, a miss goes to any holder", scored, replicated, workers, false);
  replay("2%, a miss goes to the owner", scored, replicated, workers, true);
}

}  // namespace
}  // namespace ferry

int main(int argc, char** argv) try {
  if (argc != 4) throw ferry::BadInput("usage: hop_replay BAKED_FOLDER SHOT WORKERS");
  ferry::run(ferry::SceneFolder(argv[1]), argv[2], static_cast<uint32_t>(std::stoul(argv[3])));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
