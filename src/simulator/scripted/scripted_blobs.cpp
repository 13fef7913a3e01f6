#include "simulator/scripted/scripted_blobs.h"

#include "harbor/harbor.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry::simulator {
namespace {

constexpr uint64_t kRegionBytes = 2 * kMegabyte;
constexpr TextureShape kTexture{1024, 768};
constexpr uint32_t kRegionsInARow = 256;

BlobId made_up_id(uint64_t seed) { return BlobId::of(bytes_of(std::to_string(seed))); }

// The harbor's shots name its skies, which come with its first part.
std::vector<Asset> real_skies() {
  struct Discarder : BlobSink {
    BlobId put(ByteView blob) override { return BlobId::of(blob); }
  } discarder;
  std::vector<Asset> assets = Harbor({}).make_part(0, discarder).assets;
  std::erase_if(assets, [](const Asset& asset) { return asset.kind != AssetKind::kShotImage; });
  return assets;
}

}  // namespace

ScriptedBlobs::~ScriptedBlobs() {
  for (const BlobId& id : held_) {
    if (content_.region_copies.contains(id)) --content_.region_copies[id];
  }
}

void ScriptedBlobs::add(const BlobId& id) {
  if (held_.insert(id).second) arrivals_.push_back(id);
}

void ScriptedBlobs::apply(const pb::ScenePlan& plan) {
  scenes_[plan.index().id()].planned.assign(plan.regions().begin(), plan.regions().end());
  scenes_[plan.index().id()].is_complete = false;
  add(blob_id(plan.index()));
  for (const pb::BlobRef& image : plan.images()) add(blob_id(image));
}

const std::vector<BlobId>& ScriptedBlobs::blobs_of(const std::string& scene, uint32_t region) {
  std::vector<std::vector<BlobId>>& by_region = content_.blobs_by_region[scene];
  if (by_region.empty()) {
    const SceneIndex index(content_.written.at(blob_id(scene)), scene);
    for (const SceneIndex::RegionRecord& record : index.regions())
      by_region.push_back({record.blob});
    for (const SceneIndex::AssetRecord& record : index.assets())
      by_region[record.home].push_back(record.asset.blob);
  }
  return by_region[region];
}

std::optional<std::string> ScriptedBlobs::copy_a_region() {
  for (auto& [id, scene] : scenes_) {
    if (scene.is_complete) continue;
    bool has_copied = false;
    for (const uint32_t region : scene.planned) {
      if (scene.whole.contains(region)) continue;
      const std::vector<BlobId>& blobs = blobs_of(id, region);
      const bool is_here = held_.contains(blobs[0]);
      if (!is_here && (has_copied || content_.region_copies[blobs[0]] == 0)) continue;
      has_copied |= !is_here;
      if (!is_here) ++content_.region_copies[blobs[0]];
      for (const BlobId& blob : blobs) add(blob);
      scene.whole.insert(region);
    }
    scene.is_complete = !has_copied;
    return id;
  }
  return std::nullopt;
}

pb::SceneReport ScriptedBlobs::report(const std::string& scene) const {
  pb::SceneReport report;
  report.set_scene(scene);
  report.set_has_common_blobs(true);
  for (const uint32_t region : scenes_.at(scene).planned) {
    if (scenes_.at(scene).whole.contains(region)) report.add_whole_regions(region);
  }
  return report;
}

Bytes ScriptedBlobs::make_part(uint32_t index) {
  ScenePart part;
  if (index == 0) part.assets = real_skies();
  const uint32_t row = index / kRegionsInARow;
  const Vec3f corner{static_cast<float>(index % kRegionsInARow), 0, static_cast<float>(row)};
  RegionSummary& region = part.regions.emplace_back();
  region = {made_up_id(index), kRegionBytes, 0, {{corner, corner + Vec3f{1, 1, 1}}}};
  for (uint32_t texture = 0; texture < content_.textures_per_region; ++texture) {
    const AssetKey key = hash_of(index, texture) | 1;
    part.assets.push_back(
        {key, made_up_id(key), kTexture.blob_bytes(), AssetKind::kTexture, kTexture});
    region.assets.push_back(key);
  }
  if (!held_.contains(region.blob)) ++content_.region_copies[region.blob];
  add(region.blob);
  for (const Asset& asset : part.assets) add(asset.blob);
  return encode_part(part);
}

// A cursor is one more than the blobs that have been listed.
pb::Response ScriptedBlobs::list(uint64_t cursor) const {
  const std::span<const BlobId> rest = std::span(arrivals_).subspan(max<uint64_t>(cursor, 1) - 1);
  const std::span<const BlobId> ids = rest.first(min<size_t>(rest.size(), kMaxIdsPerCall));
  pb::Response response;
  pb::BlobChanges& page = *response.mutable_blob_changes();
  page.set_is_first(cursor == 0);
  page.set_is_last(ids.size() == rest.size());
  page.set_cursor(max<uint64_t>(cursor, 1) + ids.size());
  page.set_changes(changes());
  page.set_sound(pack_ids({ids.begin(), ids.end()}));
  return response;
}

pb::Response ScriptedBlobs::serve(const pb::Request& request) {
  pb::Response response;
  for (const pb::BakeOrder& order : request.bake().orders()) {
    pb::BakeOutcome& outcome = *response.add_outcomes();
    outcome.set_task(order.task());
    outcome.set_part(std::string(text_of(make_part(order.task()))));
  }
  if (request.has_list_blobs()) return list(request.list_blobs().cursor());
  if (request.has_write_blob()) {
    const pb::BlobChunk& chunk = request.write_blob();
    Bytes& bytes = content_.written[blob_id(chunk.blob())];
    bytes.resize(chunk.blob().bytes());
    std::ranges::copy(bytes_of(chunk.data()), bytes.data() + chunk.offset());
    add(blob_id(chunk.blob()));
  } else if (request.has_read_blob()) {
    const ByteView bytes = content_.written.at(blob_id(request.read_blob().blob()));
    const ByteView rest = bytes.subspan(request.read_blob().offset());
    response.set_data(rest.data(), min<uint64_t>(rest.size(), kBlobChunkBytes));
  } else if (request.has_copy_blob()) {
    add(blob_id(request.copy_blob().blob()));
  } else if (request.has_vouch()) {
    std::vector<BlobId> ids = unpack_ids(request.vouch().ids());
    std::erase_if(ids, [&](const BlobId& id) { return !held_.contains(id); });
    response.set_data(pack_ids(ids));
  } else if (request.has_offer_spare()) {
    response.mutable_offer();
  }
  return response;
}

}  // namespace ferry::simulator
