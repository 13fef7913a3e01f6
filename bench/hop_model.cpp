// Throwaway: records the regions that rays visit, and replays them under several designs.
#include <algorithm>
#include <cstdio>
#include <numeric>
#include <thread>

#include "base/math/hilbert.h"
#include "base/sampling/random.h"
#include "render/local_tracer.h"
#include "render/intersect.h"
#include "scene/scene_folder.h"
#include "shading/shot_json.h"

using namespace ferry;
// kind: 0 path visit, 1 shade, 2 first shadow visit, 3 shadow visit. depth: levels of the BVH that
// would cull it, or 15 if it hits, or 14 if only triangles do.
struct Visit { uint16_t region; uint8_t kind; uint8_t depth; };
struct Trace { uint32_t place; std::vector<Visit> visits; };

int reach(std::span<const BvhNode> nodes, uint32_t n, const SlabRay& ray, float limit) {
  if (nodes.empty()) return 0;
  const CrossedChildren c = cross_children(nodes[n], ray, limit);
  int d = 1;
  for (int lane : Bits(c.mask())) d = std::max(d, c.link(lane).is_leaf() ? 14 : 1 + reach(nodes, c.link(lane).index(), ray, limit));
  return std::min(d, 14);
}
struct Recorder final : ShadingSource {
  Recorder(const Frame& f, const BlobSource& b, RegionCache& c) : frame(f), blobs(b), regions(c), shader(f, *this) {}
  Hit follow(const Ray& r, float limit, bool shadow) {
    const TriangleRay ray(r);
    Hit hit{.distance = limit};
    it.start(frame.scene->map(), ray);
    bool first = true;
    for (Site s; (s = it.next(hit.distance)) != kNoSite; first = false) {
      const ResidentRegion& g = regions.get(s);
      int d = std::max(reach(g.geometry().triangle_nodes, 0, ray.slab, hit.distance), reach(g.geometry().instance_nodes, 0, ray.slab, hit.distance));
      const float before = hit.distance;
      intersect({s, nullptr, g}, ray, hit);
      if (hit.distance < before) d = 15;
      v.push_back({uint16_t(s), uint8_t(shadow ? (first ? 2 : 3) : 0), uint8_t(d)});
      if (shadow && d == 15) break;
    }
    return hit;
  }
  std::vector<Visit> record(Pixel pixel, uint32_t sample) {
    v.clear();
    for (std::optional<PathRay> path = start_path(frame, pixel, sample); path;) {
      ++rays;
      const Hit hit = follow(path->ray, kInfinity, false);
      if (hit.is_triangle()) v.push_back({uint16_t(hit.site), 1, 15});
      Landing landing(*path, hit);
      shader.shade({&landing, 1});
      if (landing.scatter.shadow) ++rays, follow(landing.scatter.shadow->ray, landing.scatter.shadow->distance, true);
      path = landing.scatter.next;
    }
    return v;
  }
  SiteGeometry geometry_of(const Hit& hit) override { return {hit.site, nullptr, regions.get(hit.site)}; }
  void release_geometry() override {}
  void read(std::span<TexelRead> reads) override {
    for (auto& [asset, quad, texels] : reads) {
      page.resize(quad.page.bytes);
      blobs.read_part(frame.scene->assets()[asset].asset.blob, quad.page.offset, page);
      texels = quad.read(page);
    }
  }
  const Frame& frame; const BlobSource& blobs; RegionCache::Reader regions; Shader shader; Itinerary it;
  std::vector<Visit> v; std::vector<uint8_t> page; uint64_t rays = 0;
};

int main(int, char** argv) {
  SceneFolder folder(argv[1]);
  const SceneIndex& scene = *folder.index();
  const auto shot = std::ranges::find(scene.shots(), std::string(argv[2]), &NamedShot::name);
  const Frame frame(folder.index(), parse_shot(shot->json, argv[2]), [&](const BlobId& id) { return folder.read(id); });
  RegionCache cache(scene, folder, uint64_t{6} << 30);
  const std::vector<uint32_t> order = hilbert_order(1920, 1080);
  std::vector<Trace> traces(order.size());
  std::vector<std::jthread> threads;
  for (int t = 0; t < 8; ++t) threads.emplace_back([&, t] {
    Recorder r(frame, folder, cache);
    for (size_t i = t; i < order.size(); i += 8) traces[i] = {uint32_t(i), r.record({uint16_t(order[i] % 1920), uint16_t(order[i] / 1920)}, 0)};
    if (t == 0) printf("%.2f rays a path\n", r.rays * 8.0 / order.size());
  });
  threads.clear();
  FILE* f = fopen(argv[3], "w");
  auto w = [&](uint32_t x) { fwrite(&x, 4, 1, f); };
  w(scene.regions().size());
  for (auto& r : scene.regions()) w(r.bytes);
  w(traces.size());
  for (auto& t : traces) w(t.visits.size()), fwrite(t.visits.data(), 4, t.visits.size(), f);
  fclose(f);
}
