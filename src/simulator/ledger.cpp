#include "simulator/ledger.h"

#include "protocol/terms.h"
#include "store/byte_stream.h"
#include "store/tile_state.h"

namespace ferry::simulator {

std::vector<Ledger::Item> Ledger::items_in(const std::string& file, ByteView content) {
  if (const BlobId id = BlobId::of(content); file == "blobs/" + id.hex()) return {blob(id)};
  std::vector<Item> items;
  if (!file.starts_with("tiles/")) return items;
  try {
    // A file of tile states has a count, that many rows, their checksum, and the states.
    constexpr size_t kRowBytes = sizeof(TileStateName) + sizeof(uint64_t);
    ByteReader reader(content);
    ByteReader rows(reader.take(min<uint64_t>(reader.get<uint64_t>(), content.size()) * kRowBytes));
    if (reader.get<uint64_t>() != hash_bytes(rows.rest())) return items;
    while (!rows.empty()) {
      const auto name = rows.get<TileStateName>();
      if (check_tile_state(reader.take(rows.get<uint64_t>())) == name)
        items.push_back(tile_state(job_number(name.job), name.tile, name.samples));
    }
  } catch (const BadInput&) {
    // The rest of the file was truncated.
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
  for (const Item item : items) {
    copies_.at(item).robbed.insert(disk);
    copies_.at(item).last_robbery = timeline_.now();
  }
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
