#include "coordinator/scenes/push_plan.h"

#include <numeric>
#include <set>

#include "coordinator/scenes/sticky_placement.h"

namespace ferry {
namespace {

constexpr int kMaxWanted = 8192;

// Whether every worker keeps this asset, as it does the index.
bool is_common(const SceneIndex& scene, const SceneIndex::AssetRecord& record) {
  return record.asset.kind == AssetKind::kShotImage || record.home >= scene.regions().size();
}

bool is_a_stored_texture(const Asset& asset, const BlobLocations& locations) {
  return asset.kind == AssetKind::kTexture && locations.is_stored(asset.blob);
}

// Each blob is uploaded once, to one holder. The others fetch it from there.
pb::ApiResponse list_wanted(const SceneIndex& scene, const Placement& placement,
                            const WorkerSnapshot& workers, const BlobLocations& locations) {
  pb::ApiResponse response;
  std::set<BlobId> listed;
  const auto consider = [&](const BlobId& blob, uint64_t bytes, const Holders& holders) {
    if (response.wanted_size() >= kMaxWanted || !locations.holders(blob).empty() ||
        locations.is_stored(blob) || !listed.insert(blob).second)
      return;
    pb::WantedBlob& wanted = *response.add_wanted();
    *wanted.mutable_blob() = blob_ref(blob, bytes);
    const auto holder = std::ranges::find_if(holders, [&](WorkerNumber worker) {
      return std::ranges::binary_search(workers.writable, worker);
    });
    if (holder != holders.end()) wanted.set_worker(*holder);
  };
  // In a scattered order, so that uploads that run together go to different workers.
  std::vector<uint32_t> regions(scene.regions().size());
  std::iota(regions.begin(), regions.end(), 0);
  std::ranges::sort(regions, {}, scramble);
  for (const uint32_t region : regions)
    consider(scene.regions()[region].blob, scene.regions()[region].bytes, placement[region]);
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    consider(record.asset.blob, record.asset.bytes,
             is_common(scene, record) ? Holders{} : placement[record.home]);
  }
  return response;
}

// What workers must fetch from each other before each has all that it should.
uint64_t bytes_to_copy(const SceneIndex& scene, const Placement& placement,
                       const WorkerSnapshot& workers, const BlobLocations& locations) {
  std::map<std::pair<BlobId, uint64_t>, std::set<WorkerNumber>> needs;
  const auto need = [&](const BlobId& blob, uint64_t bytes, const Holders& holders) {
    needs[{blob, bytes}].insert(holders.begin(), holders.end());
  };
  need(scene.id(), scene.blob().size(), workers.up);
  for (uint32_t region = 0; region < scene.regions().size(); ++region) {
    need(scene.regions()[region].blob, scene.regions()[region].bytes, placement[region]);
    for (const uint32_t companion : scene.companions(region)) {
      const Asset& asset = scene.assets()[companion].asset;
      need(asset.blob, asset.bytes, placement[region]);
    }
  }
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    need(record.asset.blob, record.asset.bytes,
         is_common(scene, record) ? workers.up : placement[record.home]);
  }

  uint64_t bytes = 0;
  for (auto& [blob, needy] : needs) {
    const Holders holders = locations.holders(blob.first);
    for (const WorkerNumber holder : holders) needy.erase(holder);
    // If nobody has it, the first copy comes from the client.
    bytes += blob.second * (needy.size() - (holders.empty() && !needy.empty() ? 1 : 0));
  }
  return bytes;
}

}  // namespace

WorkerSnapshot::WorkerSnapshot(const Membership& membership)
    : up(membership.up()), writable(membership.writable()) {
  for (size_t worker = 0; worker < membership.size(); ++worker)
    domains.push_back(membership[static_cast<WorkerNumber>(worker)].record.domain());
  for (const WorkerNumber worker : writable) has_domains |= domains[worker] != domains[writable[0]];
}

bool WorkerSnapshot::are_apart(WorkerNumber a, WorkerNumber b) const {
  return a != b && (!has_domains || domains[a] != domains[b]);
}

std::vector<BlobId> blobs_of(const SceneIndex& scene) {
  std::vector<BlobId> ids = {scene.id()};
  ids.reserve(1 + scene.regions().size() + scene.assets().size());
  for (const auto& region : scene.regions()) ids.push_back(region.blob);
  for (const SceneIndex::AssetRecord& record : scene.assets()) ids.push_back(record.asset.blob);
  return ids;
}

std::vector<uint64_t> disk_bytes_of(const SceneIndex& scene, const Placement& placement,
                                    size_t workers) {
  std::map<WorkerNumber, std::vector<uint32_t>> regions_by_holder;
  for (uint32_t region = 0; region < min(placement.size(), scene.regions().size()); ++region) {
    if (scene.companions(region).empty()) continue;
    for (const WorkerNumber holder : placement[region]) regions_by_holder[holder].push_back(region);
  }
  std::vector<uint64_t> copies(scene.assets().size());
  std::vector<WorkerNumber> last_holders(scene.assets().size(), kNoWorker);
  for (const auto& [holder, regions] : regions_by_holder) {
    for (const uint32_t region : regions) {
      for (const uint32_t asset : scene.companions(region)) {
        if (last_holders[asset] != holder) ++copies[asset];
        last_holders[asset] = holder;
      }
    }
  }

  const auto weigh = [](uint64_t size, uint64_t count) {
    return size * max<uint64_t>(count, 2) / 2;
  };
  std::vector<uint64_t> bytes = {weigh(scene.blob().size(), workers)};
  for (const auto& region : scene.regions()) bytes.push_back(region.bytes);
  for (size_t asset = 0; const SceneIndex::AssetRecord& record : scene.assets()) {
    bytes.push_back(weigh(record.asset.bytes, is_common(scene, record) ? workers : copies[asset]));
    ++asset;
  }
  return bytes;
}

NewBytes bytes_new_to_the_farm(const SceneIndex& scene, const BlobLocations& locations) {
  NewBytes found;
  const auto count = [&](const BlobId& id, uint64_t bytes) {
    const size_t copies = locations.holders(id).size();
    if (copies < 2) found.all += bytes;
    if (copies == 1) found.on_one_disk += bytes;
  };
  for (const auto& region : scene.regions()) count(region.blob, region.bytes);
  for (const auto& record : scene.assets()) {
    count(record.asset.blob, record.asset.bytes);
    found.needs_the_store |= is_a_stored_texture(record.asset, locations) &&
                             locations.holders(record.asset.blob).size() < 2;
  }
  return found;
}

std::map<BlobId, Holders> holders_by_blob(const SceneIndex* scene, const Placement& placement) {
  std::map<BlobId, Holders> holders;
  for (size_t region = 0; scene != nullptr && region < placement.size(); ++region)
    holders[scene->regions()[region].blob] = placement[region];
  return holders;
}

PlacementChoice::PlacementChoice(const SceneIndex& scene, Placement fresh,
                                 const std::map<BlobId, Holders>& before,
                                 const WorkerSnapshot& workers, const BlobLocations& locations)
    : workers_(workers.writable),
      fresh_(std::move(fresh)),
      sticky_(keep_incumbents(scene, fresh_,
                              find_incumbents(scene, fresh_, before, workers.writable, locations),
                              std::bind_front(&WorkerSnapshot::are_apart, &workers))) {
  std::set<BlobId> stored_textures;
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    if (is_a_stored_texture(record.asset, locations)) stored_textures.insert(record.asset.blob);
  }
  const auto has = [&](const BlobId& blob, WorkerNumber worker) {
    return stored_textures.contains(blob) ||
           std::ranges::count(locations.holders(blob), worker) > 0;
  };
  fresh_burdens_ = burdens_of(scene, fresh_, has);
  sticky_burdens_ = burdens_of(scene, sticky_, has);
}

bool PlacementChoice::lacks_disk(const Membership& membership) const {
  return !has_capacity(sticky_burdens_, membership) && !has_capacity(fresh_burdens_, membership) &&
         !(has_disk_for(sticky_burdens_, membership) && has_disk_for(fresh_burdens_, membership));
}

const Placement& PlacementChoice::best_that_fits(const Membership& membership) const {
  if (has_capacity(sticky_burdens_, membership)) return sticky_;
  check_capacity(fresh_burdens_, membership);
  return fresh_;
}

const Placement& PlacementChoice::best_for_the_disks(const Membership& membership,
                                                     Need need) const {
  if (has_capacity(sticky_burdens_, membership)) return sticky_;
  return has_capacity(fresh_burdens_, membership) ||
                 !has_disk_for(sticky_burdens_, membership, need)
             ? fresh_
             : sticky_;
}

pb::ApiResponse needs_of(const SceneIndex& scene, const Placement& placement,
                         const WorkerSnapshot& workers, const BlobLocations& locations) {
  pb::ApiResponse response = list_wanted(scene, placement, workers, locations);
  response.set_bytes_to_copy(bytes_to_copy(scene, placement, workers, locations));
  return response;
}

}  // namespace ferry
