#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "base/system/reserved_array.h"
#include "scene/merged/merged_nodes.h"

namespace ferry {

// One range of addresses for the records of merged trees, so that a link fits in 32 bits. It asks
// before it takes more memory, and gives none back until it is destroyed: a freed block is used
// again, which is much cheaper than fresh memory. Safe on any thread.
class TreeArena {
 public:
  // Whether the arena may take this many bytes in all. It may free blocks.
  using MayTake = std::function<bool(uint64_t bytes)>;

  // A range of the arena, which is freed with this object. It must not outlive the arena.
  class Block {
   public:
    Block(Block&& other) noexcept;
    Block& operator=(Block&&) = delete;
    ~Block();

    // The link to the first of the next `count` records, which hold anything until written.
    template <typename Record>
    MergedLink take(size_t count = 1) {
      const MergedLink link = MergedLink::to(Record::kKind, first_line_ + lines_taken_);
      take_lines(count * kLinesOf<Record>);
      return link;
    }
    uint64_t bytes() const { return lines_ * MergedLink::kLineBytes; }

   private:
    friend class TreeArena;

    Block(TreeArena& arena, uint64_t first_line, uint64_t lines)
        : arena_(&arena), first_line_(first_line), lines_(lines) {}
    void take_lines(uint64_t lines);

    TreeArena* arena_;
    uint64_t first_line_;
    uint64_t lines_;
    uint64_t lines_taken_ = 0;
  };

  template <typename Record>
  static constexpr uint64_t kLinesOf = sizeof(Record) / MergedLink::kLineBytes;

  // The link to the record that comes `count` after `first`.
  template <typename Record>
  static MergedLink after(MergedLink first, size_t count) {
    return MergedLink::to(Record::kKind, first.index() + count * kLinesOf<Record>);
  }

  TreeArena(uint64_t most_bytes, MayTake may_take);

  // Whether an allocation may use the arena's reserve, about a ninth of it. That is kept for the
  // tops of trees, since a new top must be built before the old one can go.
  enum class Reserve { kLeave, kUse };

  // Nothing if there is no room, and no more memory may be taken.
  std::optional<Block> allocate(uint64_t bytes, Reserve reserve);

  char* start() const { return static_cast<char*>(memory_.start()); }
  template <typename Record>
  Record& at(MergedLink link) const {
    return *reinterpret_cast<Record*>(start() + link.index() * MergedLink::kLineBytes);
  }

 private:
  bool grow_to(uint64_t end_line, std::unique_lock<std::mutex>& lock);
  void add_free(uint64_t first_line, uint64_t lines);

  const uint64_t most_bytes_;
  const MayTake may_take_;
  const Reservation memory_;

  std::mutex allocating_;  // It is held for a whole allocation, and taken before `mutex_`.
  std::mutex mutex_;       // It guards the rest.
  uint64_t end_line_ = 0;
  uint64_t used_lines_ = 0;
  std::map<uint64_t, uint64_t> free_;  // The number of lines, by the first. No two ranges touch.
};

}  // namespace ferry
