#include "simulator/ledger.h"

#include "protocol/terms.h"
#include "store/byte_stream.h"
#include "store/tile_state.h"

namespace ferry::simulator {

std::vector<Ledger::Item> Ledger::items_in(const std::string& file, ByteView content) {
  if (file.starts_with("blobs/")) return {blob(BlobId::of(content))};
  std::vector<Item> items;
  if (!file.starts_with("tiles/")) return items;
  ByteReader reader(content);
  for (auto rows = reader.get<uint64_t>(); rows > 0; --rows) {
    const auto name = reader.get<TileStateName>();
    reader.take(sizeof(uint64_t));
    items.push_back(tile_state(job_number(name.job), name.tile, name.samples));
  }
  return items;
}

void Ledger::add(uint32_t disk, std::span<const Item> items) {
  for (const Item item : items)
    ++copies_.try_emplace(item, Copies{timeline_.now()}).first->second.files[disk];
}

void Ledger::remove(uint32_t disk, std::span<const Item> items) {
  for (const Item item : items) {
    std::map<uint32_t, uint32_t>& files = copies_.at(item).files;
    if (--files.at(disk) == 0) files.erase(disk);
  }
}

void Ledger::note_robbery(uint32_t disk, std::span<const Item> items) {
  for (const Item item : items) copies_.at(item).robbed.insert(disk);
}

Ledger::Disks Ledger::holders(Item item) const {
  Disks disks;
  if (const auto found = copies_.find(item); found != copies_.end()) {
    for (const auto& entry : found->second.files) disks.insert(entry.first);
  }
  return disks;
}

Ledger::Disks Ledger::holders_but_for_faults(Item item) const {
  Disks disks = holders(item);
  if (const auto found = copies_.find(item); found != copies_.end())
    disks.insert(found->second.robbed.begin(), found->second.robbed.end());
  return disks;
}

}  // namespace ferry::simulator
