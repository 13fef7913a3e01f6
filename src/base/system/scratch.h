#pragma once

#include <algorithm>
#include <array>
#include <memory>

#include "base/bytes.h"

namespace ferry {

// An array that lies inside its owner until it has to grow. Small blocks on the heap would share
// their cache lines with those of other threads.
template <PlainData T, size_t kFirstSize>
class Scratch {
 public:
  explicit Scratch(T blank = {}) {
    first_.fill(blank);
    data_ = first_.data();
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;

  T* data() { return data_; }
  T& operator[](size_t index) { return data_[index]; }
  size_t size() const { return size_; }

  // To twice its size.
  [[gnu::noinline]] void grow(T blank = {}) {
    auto larger = std::make_unique_for_overwrite<T[]>(2 * size_);
    std::fill_n(std::copy_n(data_, size_, larger.get()), size_, blank);
    grown_ = std::move(larger);
    data_ = grown_.get();
    size_ *= 2;
  }

 private:
  T* data_;
  size_t size_ = kFirstSize;
  std::array<T, kFirstSize> first_;
  std::unique_ptr<T[]> grown_;
};

}  // namespace ferry
