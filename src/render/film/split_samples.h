#pragma once

#include "render/film/film.h"
#include "render/film/indirect_clamp.h"

namespace ferry {

// The indirect light of those samples of a piece whose rays were traced in more than one turn, and
// which only their home can therefore clamp. A sample takes room from its first light until its
// pixel is final. It is empty if the shot has no clamp. Pixels are numbered in rows.
class SplitSamples {
 public:
  SplitSamples(const IndirectClamp& clamp, size_t pixels, uint32_t first_sample, uint32_t samples)
      : clamp_(clamp),
        first_sample_(first_sample),
        samples_(samples),
        entries_(clamp.channel_count() == 0 ? 0 : pixels) {}

  uint32_t channel_count() const { return clamp_.channel_count(); }
  bool has(uint32_t sample) const { return sample - first_sample_ < samples_; }
  size_t bytes_when_empty() const { return allocated_bytes(entries_); }
  // Of its samples, and so many more.
  size_t bytes_with(size_t more) const {
    return entries_.empty() ? 0 : bytes_ + more * stride() * sizeof(Sum);
  }

  Sum* at(size_t pixel, uint32_t sample) {
    std::vector<Sum>& own = entries_[pixel];
    const size_t size = own.size();
    for (size_t i = 0; i < size; i += stride()) {
      if (own[i] == sample) return &own[i + 1];
    }
    bytes_ -= allocated_bytes(own);
    own.resize(size + stride());
    bytes_ += allocated_bytes(own);
    own[size] = sample;
    return &own[size + 1];
  }

  // Clamps the pixel's samples, adds them to its sums, and forgets them.
  void settle(size_t pixel, Sum* sums) {
    if (entries_.empty()) return;
    const std::vector<Sum>& own = entries_[pixel];
    for (size_t i = 0; i < own.size(); i += stride()) clamp_.add_sample(&own[i + 1], sums);
    forget(pixel);
  }

  void forget(size_t pixel) {
    if (!entries_.empty()) bytes_ -= allocated_bytes(std::exchange(entries_[pixel], {}));
  }

 private:
  size_t stride() const { return 1 + channel_count(); }

  IndirectClamp clamp_;
  uint32_t first_sample_;
  uint32_t samples_;
  std::vector<std::vector<Sum>> entries_;  // By pixel. Each is a sample's number, then its sums.
  size_t bytes_ = 0;
};

}  // namespace ferry
