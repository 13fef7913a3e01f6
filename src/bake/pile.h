#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "base/file.h"
#include "base/math.h"
#include "base/units.h"

namespace ferry {

// Temporary bytes on disk. Its files have no names, so they vanish however the process ends. It is
// safe to share between threads.
class Scratch {
 public:
  struct Extent {
    uint64_t offset;
    uint32_t bytes;
    uint32_t file;
  };

  explicit Scratch(const std::filesystem::path& folder);

  Extent write(ByteView bytes);
  void read(const Extent& extent, void* into) const;
  // Gives the space back to the disk.
  void discard(const Extent& extent);

 private:
  // Writes to one file take turns in the kernel, so threads get different ones.
  static constexpr size_t kFiles = 16;

  std::vector<File> files_;
  std::array<std::atomic<uint64_t>, kFiles> ends_{};
};

inline constexpr size_t kBatchBytes = 120 * kKilobyte;

// Records on disk, in batches, in no particular order. First any threads append; then, after
// `seal`, any threads read.
template <PlainData T>
class Pile {
 public:
  static constexpr size_t kBatchRecords = kBatchBytes / sizeof(T);

  explicit Pile(Scratch& scratch) : scratch_(scratch) {}

  // From now until `seal`, small appends gather in memory, which takes up to kBatchBytes.
  void start_buffering() {
    const std::lock_guard lock(mutex_);
    buffer_.reserve(kBatchRecords);
  }

  void append(std::span<const T> records) {
    while (records.size() >= kBatchRecords / 2) {
      const size_t count = min(records.size(), kBatchRecords);
      const Scratch::Extent extent = scratch_.write(bytes_of(records.first(count)));
      records = records.subspan(count);
      const std::lock_guard lock(mutex_);
      add_extent(extent);
    }
    if (records.empty()) return;
    const std::lock_guard lock(mutex_);
    if (buffer_.capacity() == 0) return add_extent(scratch_.write(bytes_of(records)));
    if (buffer_.size() + records.size() > kBatchRecords) flush();
    buffer_.insert(buffer_.end(), records.begin(), records.end());
  }

  void seal() {
    flush();
    buffer_.shrink_to_fit();
    extents_.shrink_to_fit();
  }

  uint64_t size() const { return size_; }
  size_t batch_count() const { return extents_.size(); }

  // Both append to `records`. A batch that was taken cannot be read again.
  void read(size_t batch, std::vector<T>& records) const {
    const size_t start = records.size();
    records.resize(start + extents_[batch].bytes / sizeof(T));
    scratch_.read(extents_[batch], records.data() + start);
  }
  void take(size_t batch, std::vector<T>& records) {
    read(batch, records);
    scratch_.discard(extents_[batch]);
  }

  std::vector<T> take_all() {
    std::vector<T> records;
    records.reserve(size_);
    for (size_t batch = 0; batch < batch_count(); ++batch) take(batch, records);
    extents_ = std::vector<Scratch::Extent>();
    return records;
  }

 private:
  void flush() {
    if (!buffer_.empty()) add_extent(scratch_.write(bytes_of(buffer_)));
    buffer_.clear();
  }

  void add_extent(const Scratch::Extent& extent) {
    size_ += extent.bytes / sizeof(T);
    if (!extents_.empty()) {
      Scratch::Extent& last = extents_.back();
      if (last.file == extent.file && last.offset + last.bytes == extent.offset &&
          last.bytes + extent.bytes <= kBatchBytes) {
        last.bytes += extent.bytes;
        return;
      }
    }
    extents_.push_back(extent);
  }

  Scratch& scratch_;
  std::mutex mutex_;
  std::vector<T> buffer_;
  std::vector<Scratch::Extent> extents_;
  uint64_t size_ = 0;
};

// Gathers one thread's records into batches. Those not flushed are lost.
template <PlainData T>
class PileWriter {
 public:
  explicit PileWriter(Pile<T>& pile) : pile_(pile) {}

  void add(const T& record) {
    if (records_.size() == records_.capacity()) {
      records_.reserve(records_.empty() ? kFew : Pile<T>::kBatchRecords);
    }
    records_.push_back(record);
    if (records_.size() == Pile<T>::kBatchRecords) flush();
  }

  void flush() {
    pile_.append(records_);
    records_.clear();
  }

 private:
  static constexpr size_t kFew = 8;

  Pile<T>& pile_;
  std::vector<T> records_;
};

}  // namespace ferry
