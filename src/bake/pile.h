#pragma once

#include <oneapi/tbb/mutex.h>

#include <array>
#include <atomic>
#include <mutex>
#include <utility>

#include "bake/batch.h"
#include "base/math/math.h"
#include "base/system/file.h"
#include "base/units.h"

namespace ferry {

// Temporary bytes on disk. Its files have no names, so they vanish however the process ends. It is
// safe to share between threads. Large writes leave out the fields that all their records share,
// such as the normals of flat meshes, and name in one byte most words that have just been seen.
class Scratch {
 public:
  struct Extent {
    uint64_t offset;
    uint32_t bytes;
    uint16_t file;
    bool is_slot;            // It starts a space of kBatchBytes, which can be used again.
    uint8_t packed_sectors;  // Its size on the disk. Zero if it is not packed.
  };

  explicit Scratch(const std::filesystem::path& folder);

  // Of kBatchBytes at most, in records of so many four-byte words.
  Extent write(ByteView bytes, size_t record_words);
  void read(const Extent& extent, size_t record_words, void* into) const;
  void discard(const Extent& extent);
  // From now on, what has been discarded goes back to the disk, and not to later writes. No other
  // thread may be using this.
  void start_shrinking();
  // Gives all the space back to the disk. Nothing may follow.
  void close() { files_.clear(); }

 private:
  // Writes to one file take turns in the kernel, so threads get different ones.
  static constexpr size_t kFiles = 32;

  Extent find_room(uint32_t bytes);

  std::vector<File> files_;
  std::array<std::atomic<uint64_t>, kFiles> ends_{};
  tbb::mutex mutex_;
  std::vector<Extent> free_slots_;
  bool is_shrinking_ = false;
};

// Records on disk, in batches, in no particular order. First any threads append; then, after
// `seal`, any threads read.
template <typename T>
class Pile {
 public:
  static constexpr size_t kBatchRecords = kRecordsInBatch<T>;
  static constexpr size_t kWords = sizeof(T) / sizeof(uint32_t);
  static_assert(PlainData<T> && alignof(T) % sizeof(uint32_t) == 0);

  explicit Pile(Scratch& scratch) : scratch_(scratch) {}

  // From now until `seal`, small appends gather in memory, which takes up to kBatchBytes.
  void start_buffering() {
    const std::lock_guard lock(mutex_);
    buffer_.reserve(kBatchRecords);
  }

  void append(std::span<const T> records) {
    while (records.size() > kBatchRecords / 2) {
      const size_t count = min(records.size(), kBatchRecords);
      write(records.first(count));
      records = records.subspan(count);
    }
    if (records.empty()) return;
    std::unique_lock lock(mutex_);
    if (buffer_.capacity() == 0) {
      lock.unlock();
      return write(records);
    }
    // The buffer stays where it is, so that its memory does not wander among the threads' heaps.
    std::vector<T> full;
    if (buffer_.size() + records.size() > kBatchRecords) {
      full = buffer_;
      buffer_.clear();
    }
    buffer_.insert(buffer_.end(), records.begin(), records.end());
    lock.unlock();
    write(full);
  }

  void seal() {
    write(std::exchange(buffer_, {}));
    extents_.shrink_to_fit();
  }

  uint64_t size() const { return size_; }
  size_t batch_count() const { return extents_.size(); }

  // Both append to `records`. A batch that was taken cannot be read again.
  void read(size_t batch, std::vector<T>& records) const {
    const size_t start = records.size();
    records.resize(start + extents_[batch].bytes / sizeof(T));
    scratch_.read(extents_[batch], kWords, records.data() + start);
  }
  void take(size_t batch, std::vector<T>& records) {
    read(batch, records);
    scratch_.discard(extents_[batch]);
  }

 private:
  void write(std::span<const T> records) {
    if (records.empty()) return;
    const Scratch::Extent extent = scratch_.write(bytes_of(records), kWords);
    const std::lock_guard lock(mutex_);
    size_ += extent.bytes / sizeof(T);
    if (!extent.is_slot && !extents_.empty()) {
      Scratch::Extent& last = extents_.back();
      if (!last.is_slot && last.file == extent.file && last.offset + last.bytes == extent.offset &&
          last.bytes + extent.bytes <= kBatchBytes) {
        last.bytes += extent.bytes;
        return;
      }
    }
    extents_.push_back(extent);
  }

  Scratch& scratch_;
  tbb::mutex mutex_;
  std::vector<T> buffer_;
  std::vector<Scratch::Extent> extents_;
  uint64_t size_ = 0;
};

// Gathers one thread's records into batches. Those not flushed are lost.
template <typename T>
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
