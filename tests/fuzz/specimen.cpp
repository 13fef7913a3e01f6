#include "fuzz/specimen.h"

#include <cstring>

#include <algorithm>
#include <set>

#include "base/units.h"
#include "protocol/probe/kernel_probe.h"
#include "protocol/probe/probe_scene.h"
#include "render/cache/training.h"
#include "render/local_tracer.h"
#include "render/shot_text.h"
#include "scene/image_blob.h"
#include "scene/scene_folder.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

constexpr uint64_t kCacheBytes = 128 * kKilobyte;
constexpr uint64_t kRoomyCacheBytes = 64 * kMegabyte;
constexpr uint32_t kVisitsToMerge = 10'000;
constexpr uint32_t kTracedSide = 8;
constexpr uint32_t kTracedBounces = 4;

// The probe's shot with links, groups, blockers and expressions, in the fog and the media of
// another.
Shot busiest_shot(const ProbeScene& probe) {
  Shot shot =
      *std::ranges::find_if(probe.shots, [](const Shot& one) { return !one.aovs.paths.empty(); });
  shot.fog = probe.shots.back().fog;
  shot.materials = probe.shots.back().materials;
  shot.materials.push_back(
      {"floor", {{"subsurface_weight", 0.5f}, {"subsurface_color", Rgb::gray(0.3f)}}});
  shot.clamp = 2;
  return shot;
}

std::vector<Specimen> bake_probe_specimens() {
  ProbeScene probe;
  probe.shots.insert(probe.shots.begin(), busiest_shot(probe));
  std::vector<Specimen> all;
  for (const bool is_wide : {false, true}) {
    Blobs blobs;
    const BlobId index = blobs.put(bake_probe(probe, is_wide, blobs)->blob());
    blobs.put(encode_image_blob(probe.sky));
    blobs.put(encode_image_blob(probe.ies_profile));
    for (const Shot& shot : probe.shots) all.push_back({blobs, index, shot});
  }
  return all;
}

std::set<std::filesystem::path> files_under(const std::filesystem::path& folder) {
  return {std::filesystem::recursive_directory_iterator(folder), {}};
}

std::vector<Specimen> read_released_specimens() {
  std::vector<Specimen> all;
  for (const std::filesystem::path& file : files_under(FERRY_RELEASED)) {
    if (file.filename() != "scene.json") continue;
    const SceneFolder folder(file.parent_path());
    Blobs blobs;
    for (const std::filesystem::path& blob : files_under(file.parent_path())) {
      if (const auto id = BlobId::parse(blob.filename().string())) blobs.put(folder.read(*id));
    }
    for (const NamedShot& shot : folder.index()->shots())
      all.push_back({blobs, folder.index()->id(), named_shot({&shot, 1}, shot.name)});
  }
  return all;
}

class LoadingFinder final : public RegionFinder {
 public:
  explicit LoadingFinder(RegionCache& regions) : reader_(regions) {}
  const ResidentRegion* find(uint32_t region) override { return &reader_.get(region); }
  uint64_t releases() const override { return reader_.releases(); }

 private:
  RegionCache::Reader reader_;
};

// The same blobs, but a texture's pages pass their checksums, whatever they hold.
class ResealedPages final : public BlobSource {
 public:
  ResealedPages(const Blobs& blobs, const SceneIndex& scene) : blobs_(blobs) {
    for (const auto& record : scene.assets())
      fingerprints_[record.asset.blob] = record.asset.fingerprint;
  }

  Bytes read(const BlobId& id) const override { return blobs_.read(id); }
  std::string name_of(const BlobId& id) const override { return blobs_.name_of(id); }

  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override {
    blobs_.read_part(id, offset, into);
    const uint32_t checksum =
        page_checksum(into, fingerprints_.at(id), static_cast<uint32_t>(offset));
    std::memcpy(into.last(sizeof(checksum)).data(), &checksum, sizeof(checksum));
  }

 private:
  const Blobs& blobs_;
  std::map<BlobId, uint64_t> fingerprints_;
};

// A few dozen paths would never pay for a top, so this reports visits that were not made.
void merge_all(const SceneIndex& scene, RegionCache& regions) {
  std::vector<RegionVisits> visits;
  for (uint32_t region = 0; region < scene.regions().size(); ++region)
    visits.push_back({region, kVisitsToMerge});
  LoadingFinder finder(regions);
  regions.update_top(visits, {kVisitsToMerge}, finder);
}

}  // namespace

Bytes Blobs::read(const BlobId& id) const {
  if (!all.contains(id)) throw BadInput("{}: is missing", name_of(id));
  return all.at(id);
}

void Blobs::read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const {
  const Bytes blob = read(id);
  ByteReader reader(blob);
  reader.take(offset);
  std::ranges::copy(reader.take(into.size()), into.begin());
}

BlobId Blobs::put(ByteView blob) {
  return all.try_emplace(BlobId::of(blob), blob.begin(), blob.end()).first->first;
}

void Specimen::trace() const {
  Shot small = shot;
  small.width = min(shot.width, kTracedSide);
  small.height = min(shot.height, kTracedSide);
  small.bounces = min(shot.bounces, kTracedBounces);
  small.crop.reset();
  small.light_cache_paths = kLeastTrainingPaths;
  const auto core = std::make_shared<const FrameCore>(
      std::make_shared<SceneIndex>(blobs.read(index), "the index"), small,
      [this](const BlobId& id) { return blobs.read(id); });
  RegionCache regions(*core->scene, blobs, kCacheBytes);
  const ResealedPages resealed(blobs, *core->scene);
  PageCache pages(kCacheBytes);
  const Frame frame(core, small, train_small_light_cache(core, small, resealed));
  TileSums film(small.window(), FilmLayout(small));
  LocalTracer(frame, resealed, regions, pages).add_samples(small.samples - 1, small.samples, film);

  RegionCache roomy(*frame.scene, blobs, kRoomyCacheBytes);
  merge_all(*frame.scene, roomy);
  LocalTracer tracer(frame, resealed, roomy, pages, Merging::kOn);
  tracer.add_samples(0, 0, film);  // A tracer takes up the newest tree as it finishes.
  tracer.add_samples(small.samples - 1, small.samples, film);
}

std::span<const Specimen> probe_specimens() {
  static const std::vector<Specimen> all = bake_probe_specimens();
  return all;
}

std::span<const Specimen> released_specimens() {
  static const std::vector<Specimen> all = read_released_specimens();
  return all;
}

}  // namespace ferry::fuzz
