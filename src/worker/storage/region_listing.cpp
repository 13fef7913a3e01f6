#include "worker/storage/region_listing.h"

#include "base/formats.h"
#include "base/section_stream.h"

namespace ferry {
namespace {

using RegionRecord = SceneIndex::RegionRecord;
using AssetRecord = SceneIndex::AssetRecord;

// The rows of an index's first three tables that concern some regions.
struct Excerpt {
  std::set<uint32_t> all_companions() const {
    std::set<uint32_t> all;
    for (const auto& [region, own] : companions) all.insert(own.begin(), own.end());
    return all;
  }

  std::map<uint32_t, RegionRecord> regions;
  std::map<uint32_t, AssetRecord> assets;
  std::map<uint32_t, std::vector<uint32_t>> companions;  // By region.
};

// The assets come before the table that says which are companions, so those must be known already.
Excerpt read_excerpt(SectionStream& index, const std::set<uint32_t>& regions,
                     const std::set<uint32_t>& companions) {
  Excerpt excerpt;
  index.for_each<RegionRecord>([&](uint64_t region, const RegionRecord& record) {
    if (regions.contains(region)) excerpt.regions[region] = record;
  });
  if (excerpt.regions.size() < regions.size())
    throw BadInput("the scene has no region {}", *regions.rbegin());
  index.for_each<AssetRecord>([&](uint64_t asset, const AssetRecord& record) {
    if (companions.contains(asset) || regions.contains(record.home)) excerpt.assets[asset] = record;
  });
  auto owner = excerpt.regions.begin();
  index.for_each<uint32_t>([&](uint64_t place, uint32_t companion) {
    const auto is_past = [&](const RegionRecord& record) {
      return place >= uint64_t{record.first_companion} + record.companion_count;
    };
    while (owner != excerpt.regions.end() && is_past(owner->second)) ++owner;
    if (owner != excerpt.regions.end() && place >= owner->second.first_companion)
      excerpt.companions[owner->first].push_back(companion);
  });
  return excerpt;
}

std::vector<RegionBlobs> blobs_in(const Excerpt& excerpt) {
  std::map<uint32_t, std::vector<SizedBlob>> blobs;
  for (const auto& [region, record] : excerpt.regions)
    blobs[region] = {{record.blob, record.bytes}};
  for (const auto& [region, companions] : excerpt.companions) {
    for (const uint32_t companion : companions) {
      const auto found = excerpt.assets.find(companion);
      if (found == excerpt.assets.end()) throw BadInput("region {} lacks a companion", region);
      blobs[region].push_back({found->second.asset.blob, found->second.asset.bytes});
    }
  }
  // A home region also keeps its textures, and any mask that no region uses.
  const std::set<uint32_t> companions = excerpt.all_companions();
  for (const auto& [asset, record] : excerpt.assets) {
    const bool is_listed = companions.contains(asset) || record.asset.kind == AssetKind::kShotImage;
    if (is_listed || !blobs.contains(record.home)) continue;
    blobs[record.home].push_back(
        {record.asset.blob, record.asset.bytes, record.asset.kind == AssetKind::kTexture});
  }
  std::vector<RegionBlobs> listed;
  listed.reserve(blobs.size());
  for (auto& [region, own] : blobs) listed.push_back({region, std::move(own)});
  return listed;
}

// The first reading only finds the companions. All that is listed comes from the second, which is
// checked against `id` if there is one.
std::vector<RegionBlobs> list_from(const SectionStream::ReadAt& read_at, uint64_t size,
                                   const std::optional<BlobId>& id,
                                   std::span<const uint32_t> regions) {
  const std::set<uint32_t> wanted(regions.begin(), regions.end());
  Bytes start(min<uint64_t>(size, kIndexTag.size()));
  read_at(0, start);
  SectionStream first(read_at, size, index_tag_for(start));
  const std::set<uint32_t> companions = read_excerpt(first, wanted, {}).all_companions();
  SectionStream second(read_at, size, index_tag_for(start));
  const Excerpt excerpt = read_excerpt(second, wanted, companions);
  if (id && second.finish() != *id) throw BadInput("it fails its checksum");
  return blobs_in(excerpt);
}

}  // namespace

std::vector<RegionBlobs> list_blobs(const SceneIndex& index, std::span<const uint32_t> regions) {
  const auto read_at = [&](uint64_t offset, std::span<uint8_t> into) {
    std::ranges::copy(index.blob().subspan(offset, into.size()), into.begin());
  };
  return list_from(read_at, index.blob().size(), std::nullopt, regions);
}

std::vector<RegionBlobs> list_blobs(const BlobStore& blobs, const BlobId& index,
                                    std::span<const uint32_t> regions) {
  const auto read_at = [&](uint64_t offset, std::span<uint8_t> into) {
    blobs.read_part(index, offset, into);
  };
  try {
    return list_from(read_at, blobs.find_size(index).value_or(0), index, regions);
  } catch (const BadInput&) {
    if (!blobs.is_as_made({.id = index})) blobs.doubt(index);
    throw;
  }
}

}  // namespace ferry
