#include "fuzz/specimen.h"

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
constexpr uint32_t kTracedSide = 8;
constexpr uint32_t kTracedBounces = 4;

Specimen bake_specimen(bool cuts_prototypes) {
  const ProbeScene probe;
  testing::SourceScene source{probe.meshes(),
                              {{kPrototype, {probe.prototype()}}},
                              {{1, kPrototype, ProbeScene::prototype_to_world()}},
                              probe.masks,
                              probe.textures};
  const testing::BakedScene baked(source, {kRegionBytes, cuts_prototypes});
  Specimen specimen{.shot = probe.shots.front()};
  specimen.index = specimen.blobs.put(baked.index()->blob());
  specimen.blobs.put(encode_image_blob(probe.sky));
  for (const auto& region : baked.index()->regions()) specimen.blobs.put(baked.read(region.blob));
  for (const auto& record : baked.index()->assets())
    specimen.blobs.put(baked.read(record.asset.blob));
  return specimen;
}

struct Original {
  const Specimen* specimen;
  BlobId blob;
};

// Of a second specimen, whose prototype is cut into regions, only the index differs in kind.
const std::vector<Original>& originals() {
  static const Specimen with_cut_prototype = bake_specimen(true);
  static const std::vector<Original> all = [] {
    std::vector<Original> found{{&with_cut_prototype, with_cut_prototype.index}};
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

}  // namespace

Bytes Blobs::read(const BlobId& id) const {
  if (!all.contains(id)) throw BadInput("{}: is missing", name_of(id));
  return all.at(id);
}

void Blobs::read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const {
  const Bytes blob = read(id);
  ByteReader reader(blob);
  reader.take(offset);
  const ByteView texels = reader.take(into.size()).first(into.size() - sizeof(uint32_t));
  Bytes page = copy_of(texels);
  ferry::put(page, static_cast<uint32_t>(hash_bytes(texels, offset)));
  std::ranges::copy(page, into.begin());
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
  PageCache pages(kCacheBytes);
  TileSums film(small.window(), FilmLayout(small).channel_count());
  LocalTracer(frame, blobs, regions, pages).add_samples(small.samples - 1, small.samples, film);
}

const Specimen& sound_specimen() {
  static const Specimen specimen = bake_specimen(false);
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
