#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "simulator/timeline.h"

namespace ferry::simulator {

// The truth about copies: which disks have each blob and each tile state synced, and which had one
// until a fault took it. It reads the workers' files for itself, and believes nothing that they
// say.
class Ledger {
 public:
  using Item = uint64_t;
  using Disks = std::set<uint32_t>;

  explicit Ledger(const Timeline& timeline) : timeline_(timeline) {}

  static Item blob(const BlobId& id) { return id.low; }
  static Item tile_state(uint32_t job, uint32_t tile, uint32_t samples) {
    return hash_of(job, tile, samples);
  }
  // Those that are intact.
  static std::vector<Item> items_in(const std::string& file, ByteView content);

  void add(uint32_t disk, std::span<const Item> items);
  void remove(uint32_t disk, std::span<const Item> items);
  void note_robbery(uint32_t disk, std::span<const Item> items);

  Disks holders(Item item) const;
  // With the disks that lost it through no fault of Ferry's.
  Disks holders_but_for_faults(Item item) const;
  // For these two, it must have had a holder.
  Time first_synced(Item item) const { return copies_.at(item).first_synced; }
  Time last_robbery(Item item) const { return copies_.at(item).last_robbery; }

 private:
  struct Copies {
    Time first_synced;
    std::map<uint32_t, uint32_t> files;  // How many on each disk have it.
    Disks robbed;
    Time last_robbery = Time::min();
  };

  const Timeline& timeline_;
  std::unordered_map<Item, Copies> copies_;
};

}  // namespace ferry::simulator
