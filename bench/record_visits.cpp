// Records the regions that 256 paths of each tile of a 4K frame visit, for policy_model.cpp.
#include <algorithm>
#include <numeric>
#include <x86intrin.h>
#include <cstdio>

#include "base/math/hilbert.h"
#include "base/sampling/random.h"
#include "render/local_tracer.h"
#include "scene/scene_folder.h"
#include "shading/shot_json.h"

namespace ferry {
namespace {

constexpr uint32_t kGridColumns = 480;
constexpr uint32_t kGridRows = 270;
constexpr uint32_t kPilotSamples = 2;
constexpr uint64_t kRegionMemory = uint64_t{6} << 30;

// A shadow ray starts where its path is, and does not move the path.
enum class Traveller : uint8_t { kPath, kNewShadow, kShadow, kShade };

struct Visit {
  uint32_t region;
  Traveller traveller;
  uint16_t ticks = 0;
};

struct Trace {
  uint32_t home;
  std::vector<Visit> visits;
};

class Recorder final : private ShadingSource {
 public:
  Recorder(const Frame& frame, const BlobSource& blobs)
      : frame_(frame),
        blobs_(blobs),
        cache_(*frame.scene, blobs, kRegionMemory),
        regions_(cache_),
        shader_(frame, *this) {}

  std::vector<Visit> record(Pixel pixel, uint32_t sample) {
    visits_.clear();
    for (std::optional<PathRay> path = start_path(frame_, pixel, sample); path;) {
      const TriangleRay ray(path->ray);
      Hit hit;
      itinerary_.start(frame_.scene->map(), ray);
      for (Site site; (site = itinerary_.next(hit.distance)) != kNoSite;)
      {
        const SiteGeometry g = visit(site, Traveller::kPath);
        const uint64_t t = __rdtsc();
        intersect(g, ray, hit);
        note(t);
      }
      if (hit.is_triangle()) visit(hit.site, Traveller::kShade);
      Landing landing(*path, hit);
      shader_.shade({&landing, 1});
      if (landing.scatter.shadow) follow(*landing.scatter.shadow);
      path = landing.scatter.next;
    }
    return visits_;
  }

 private:
  void note(uint64_t t) { visits_.back().ticks = static_cast<uint16_t>(std::min<uint64_t>(__rdtsc() - t, 30000)); }
  void follow(const ShadowRay& shadow) {
    const TriangleRay ray(shadow.ray);
    itinerary_.start(frame_.scene->map(), ray);
    Traveller traveller = Traveller::kNewShadow;
    for (Site site; (site = itinerary_.next(shadow.distance)) != kNoSite;) {
      const SiteGeometry g = visit(site, traveller);
      const uint64_t t = __rdtsc();
      const bool stops = occludes(g, ray, shadow.distance);
      note(t);
      if (stops) return;
      traveller = Traveller::kShadow;
    }
  }

  SiteGeometry visit(Site site, Traveller traveller) {
    const SceneMap::Location location = frame_.scene->map().locate(site);
    visits_.push_back({location.region, traveller});
    regions_.release();
    return {site, location.instance, regions_.get(location.region)};
  }

  SiteGeometry geometry_of(const Hit& hit) override {
    const SceneMap::Location location = frame_.scene->map().locate(hit.site);
    return {hit.site, location.instance, regions_.get(location.region)};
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
  Shader shader_;
  Itinerary itinerary_;
  std::vector<Visit> visits_;
  std::vector<uint8_t> page_;
};


}  // namespace
}  // namespace ferry

int main(int, char** argv) {
  using namespace ferry;
  const SceneFolder folder(argv[1]);
  const SceneIndex& scene = *folder.index();
  const auto named = std::ranges::find(scene.shots(), std::string(argv[2]), &NamedShot::name);
  Shot shot = parse_shot(named->json, argv[2]);
  const Frame frame(folder.index(), shot, [&](const BlobId& id) { return folder.read(id); });
  FILE* out = std::fopen(argv[3], "wb");
  const auto put = [&](uint32_t word) { std::fwrite(&word, 4, 1, out); };
  put(static_cast<uint32_t>(scene.regions().size()));
  for (const auto& region : scene.regions()) put(static_cast<uint32_t>(region.bytes));
  Recorder recorder(frame, folder);
  (void)kGridColumns, (void)kGridRows, (void)kPilotSamples;
  for (uint32_t tile = 0; tile < 120 * 68; ++tile) {
    for (uint32_t i = 0; i < 256; ++i) {
      const Pixel pixel{static_cast<uint16_t>(tile % 120 * 16 + i % 16),
                        static_cast<uint16_t>(std::min(1079U, tile / 120 * 16 + i / 16))};
      const std::vector<Visit> visits = recorder.record(pixel, i / 16 + tile % 7);
      put(static_cast<uint32_t>(visits.size()));
      for (const Visit& v : visits)
        put(v.region | static_cast<uint32_t>(v.traveller) << 16 | static_cast<uint32_t>(v.ticks / 8) << 18);
    }
  }
  std::fclose(out);
}
