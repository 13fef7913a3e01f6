#include "fuzz/specimen.h"

#include <cstring>

#include <algorithm>

#include "base/units.h"
#include "fuzz/fuzzer.h"
#include "protocol/probe/probe_scene.h"
#include "render/local_tracer.h"
#include "scene/image_blob.h"
#include "store/byte_stream.h"
#include "support/baked_scene.h"

namespace ferry::fuzz {
namespace {

constexpr AssetKey kPrototype = 100;
constexpr uint64_t kRegionBytes = 4 * kKilobyte;
constexpr uint64_t kCacheBytes = 128 * kKilobyte;
constexpr uint64_t kRoomyCacheBytes = 64 * kMegabyte;
constexpr uint32_t kVisitsToMerge = 10'000;
constexpr uint32_t kTracedSide = 8;
constexpr uint32_t kTracedBounces = 4;

Specimen bake_specimen(bool cuts_prototypes) {
  const ProbeScene probe;
  testing::SourceScene source{probe.meshes(),
                              {{kPrototype, {probe.prototype(0)}}},
                              {{1, kPrototype, ProbeScene::prototype_to_world(0)}},
                              probe.masks,
                              probe.textures};
  const testing::BakedScene baked(source, {kRegionBytes, cuts_prototypes});
  Specimen specimen{.shot = probe.shots.front()};
  specimen.shot.materials.push_back(
      {"floor", {{"subsurface_weight", 0.5f}, {"subsurface_color", Rgb::gray(0.3f)}}});
  specimen.index = specimen.blobs.put(baked.index()->blob());
  specimen.blobs.put(encode_image_blob(probe.sky));
  specimen.blobs.put(encode_image_blob(probe.ies_profile));
  for (const auto& region : baked.index()->regions()) specimen.blobs.put(baked.read(region.blob));
  for (const auto& record : baked.index()->assets())
    specimen.blobs.put(baked.read(record.asset.blob));
  return specimen;
}

struct Original {
  const Specimen* specimen;
  BlobId blob;
};

// Of the specimen with a cut prototype, only the index and the regions differ in kind.
const std::vector<Original>& originals() {
  static const std::vector<Original> all = [] {
    const Specimen& cut = cut_specimen();
    std::vector<Original> found{{&cut, cut.index}};
    const SceneIndex index(cut.blobs.read(cut.index), "the index");
    for (const auto& region : index.regions()) {
      if (!sound_specimen().blobs.all.contains(region.blob)) found.push_back({&cut, region.blob});
    }
    for (const auto& entry : sound_specimen().blobs.all)
      found.push_back({&sound_specimen(), entry.first});
    return found;
  }();
  return all;
}

// An index gives each blob's size just after its id.
Bytes index_with(Bytes index, const BlobId& old_id, const BlobId& id, uint64_t bytes) {
  Bytes old_record;
  Bytes record;
  put(old_record, old_id);
  put(record, id);
  put(record, bytes);
  const auto found = std::search(index.begin(), index.end(), old_record.begin(), old_record.end());
  if (found != index.end()) std::ranges::copy(record, found);
  return index;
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
  const Frame frame(std::make_shared<SceneIndex>(blobs.read(index), "the index"), small,
                    [this](const BlobId& id) { return blobs.read(id); });
  RegionCache regions(*frame.scene, blobs, kCacheBytes);
  const ResealedPages resealed(blobs, *frame.scene);
  PageCache pages(kCacheBytes);
  TileSums film(small.window(), FilmLayout(small).channel_count());
  LocalTracer(frame, resealed, regions, pages).add_samples(small.samples - 1, small.samples, film);

  RegionCache roomy(*frame.scene, blobs, kRoomyCacheBytes);
  merge_all(*frame.scene, roomy);
  LocalTracer tracer(frame, resealed, roomy, pages, Merging::kOn);
  tracer.add_samples(0, 0, film);  // A tracer takes up the newest tree as it finishes.
  tracer.add_samples(small.samples - 1, small.samples, film);
}

const Specimen& sound_specimen() {
  static const Specimen specimen = bake_specimen(false);
  return specimen;
}

const Specimen& cut_specimen() {
  static const Specimen specimen = bake_specimen(true);
  return specimen;
}

Specimen forged_specimen(ByteView forgery) {
  ByteReader reader(forgery);
  const Original& original = originals()[reader.get<uint32_t>() % originals().size()];
  Specimen specimen = *original.specimen;
  const BlobId id = specimen.blobs.put(reader.rest());
  specimen.index = original.blob == specimen.index
                       ? id
                       : specimen.blobs.put(index_with(specimen.blobs.read(specimen.index),
                                                       original.blob, id, reader.rest().size()));
  for (Light& light : specimen.shot.lights) {
    auto* sky = std::get_if<EnvironmentLight>(&light.source);
    if (sky != nullptr && sky->image == blob_reference(original.blob))
      sky->image = blob_reference(id);
  }
  return specimen;
}

std::vector<Bytes> faithful_forgeries() {
  std::vector<Bytes> forgeries(originals().size());
  for (uint32_t i = 0; i < forgeries.size(); ++i) {
    put(forgeries[i], i);
    append(forgeries[i], originals()[i].specimen->blobs.read(originals()[i].blob));
  }
  return forgeries;
}

}  // namespace ferry::fuzz
