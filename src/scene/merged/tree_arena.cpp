#include "scene/merged/tree_arena.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace ferry {
namespace {

// A small tree's top is a larger part of it, since it holds many boxes of unmerged neighbours.
uint64_t with_reserve(uint64_t lines) {
  constexpr uint64_t kLinesOfSmallTops = 4096;
  return lines + min(lines / 2, lines / 8 + kLinesOfSmallTops);
}

}  // namespace

TreeArena::Block::Block(Block&& other) noexcept
    : arena_(other.arena_),
      first_line_(other.first_line_),
      lines_(std::exchange(other.lines_, 0)),
      lines_taken_(other.lines_taken_) {}

TreeArena::Block::~Block() {
  if (lines_ == 0) return;
  const std::lock_guard lock(arena_->mutex_);
  arena_->add_free(first_line_, lines_);
  arena_->used_lines_ -= lines_;
}

void TreeArena::Block::take_lines(uint64_t lines) {
  lines_taken_ += lines;
  FERRY_ASSERT(lines_taken_ <= lines_);
}

TreeArena::TreeArena(uint64_t most_bytes, MayTake may_take)
    : most_bytes_(clamp<uint64_t>(most_bytes, 1, MergedLink::kMostArenaBytes)),
      may_take_(std::move(may_take)),
      memory_(most_bytes_) {}

std::optional<TreeArena::Block> TreeArena::allocate(uint64_t bytes, Reserve reserve) {
  const uint64_t lines = divide_up(bytes, MergedLink::kLineBytes);
  if (lines == 0) return Block(*this, 0, 0);
  const std::lock_guard one_allocation(allocating_);
  std::unique_lock lock(mutex_);
  if (reserve == Reserve::kLeave && !grow_to(with_reserve(used_lines_ + lines), lock))
    return std::nullopt;
  auto found =
      std::ranges::find_if(free_, [&](const auto& range) { return range.second >= lines; });
  if (found == free_.end()) {
    const auto last = free_.rbegin();
    const bool is_end_free = !free_.empty() && last->first + last->second == end_line_;
    if (!grow_to((is_end_free ? last->first : end_line_) + lines, lock)) return std::nullopt;
    found = std::prev(free_.end());
  }
  const auto [first_line, free_lines] = *found;
  free_.erase(found);
  if (free_lines > lines) free_[first_line + lines] = free_lines - lines;
  used_lines_ += lines;
  return Block(*this, first_line, lines);
}

// The lender frees blocks while it holds a lock of its own, so `lock` is released while it is
// asked. Blocks may be freed meanwhile, but none is allocated.
bool TreeArena::grow_to(uint64_t end_line, std::unique_lock<std::mutex>& lock) {
  if (end_line <= end_line_) return true;
  const uint64_t bytes = end_line * MergedLink::kLineBytes;
  if (bytes > most_bytes_) return false;
  lock.unlock();
  const bool is_lent = may_take_(memory_.resident_bytes_if_used_to(bytes));
  lock.lock();
  if (!is_lent) return false;
  add_free(end_line_, end_line - end_line_);
  end_line_ = end_line;
  return true;
}

void TreeArena::add_free(uint64_t first_line, uint64_t lines) {
  if (const auto next = free_.find(first_line + lines); next != free_.end()) {
    lines += next->second;
    free_.erase(next);
  }
  const auto added = free_.emplace(first_line, lines).first;
  if (added == free_.begin()) return;
  if (const auto before = std::prev(added); before->first + before->second == first_line) {
    before->second += lines;
    free_.erase(added);
  }
}

}  // namespace ferry
