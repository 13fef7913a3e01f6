#pragma once

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/error.h"
#include "base/system/file.h"
#include "base/units.h"

namespace ferry {

// A file in that folder that has no name, and so is gone once it is closed.
File create_scratch_file(const std::filesystem::path& scratch);

// An array of any length that keeps a fixed amount in memory and the rest on disk. It is filled by
// one thread, and may then be read by many.
template <PlainData T>
class SpillArray {
 public:
  static constexpr size_t kResidentBytes = 2 * kMegabyte;

  // The path must outlive this.
  explicit SpillArray(const std::filesystem::path& scratch) : scratch_(&scratch) {}

  uint64_t size() const { return spilled_ + tail_.size(); }
  bool empty() const { return size() == 0; }

  void push_back(const T& item) {
    if (tail_.size() == kResidentItems) spill();
    tail_.push_back(item);
  }

  std::vector<T> read(uint64_t first, size_t count) const {
    FERRY_ASSERT(first + count <= size());
    std::vector<T> items(count);
    const size_t from_disk = first < spilled_ ? std::min<uint64_t>(count, spilled_ - first) : 0;
    if (from_disk > 0) {
      file_->read_at(first * sizeof(T),
                     {reinterpret_cast<uint8_t*>(items.data()), from_disk * sizeof(T)});
    }
    if (from_disk < count) {
      std::copy_n(&tail_[first + from_disk - spilled_], count - from_disk, &items[from_disk]);
    }
    return items;
  }
  T at(uint64_t index) const { return read(index, 1)[0]; }
  std::vector<T> read_all() const { return read(0, size()); }

  // The items at ascending indices. Those that lie close together on disk are read together.
  std::vector<T> gather(std::span<const uint32_t> indices) const {
    FERRY_ASSERT(indices.empty() || indices.back() < size());
    std::vector<T> items;
    items.reserve(indices.size());
    size_t i = 0;
    while (i < indices.size() && indices[i] < spilled_) {
      const uint32_t first = indices[i];
      size_t last = i;
      while (last + 1 < indices.size() && indices[last + 1] - indices[last] < kMaxGap &&
             indices[last + 1] - first < kMaxWindow) {
        ++last;
      }
      const std::vector<T> window = read(first, indices[last] - first + 1);
      for (; i <= last; ++i) items.push_back(window[indices[i] - first]);
    }
    for (; i < indices.size(); ++i) items.push_back(tail_[indices[i] - spilled_]);
    return items;
  }

 private:
  // A power of two, so that the vector's growth does not overshoot it.
  static constexpr size_t kResidentItems = std::bit_floor(kResidentBytes / sizeof(T));
  static constexpr size_t kMaxGap = 4 * kKilobyte / sizeof(T);
  static constexpr size_t kMaxWindow = 64 * kKilobyte / sizeof(T);

  void spill() {
    if (!file_) file_ = create_scratch_file(*scratch_);
    file_->append(bytes_of(tail_));
    spilled_ += tail_.size();
    tail_.clear();
  }

  const std::filesystem::path* scratch_;
  std::optional<File> file_;
  uint64_t spilled_ = 0;
  std::vector<T> tail_;
};

}  // namespace ferry
