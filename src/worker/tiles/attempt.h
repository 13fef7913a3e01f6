#pragma once

#include "worker/inbox/bundle.h"

namespace ferry {

// The paths of one piece that a home has started, and what has come back of them.
//
// Credit is counted for each pixel, and a pixel's sums are final once all its credit is back. So
// after a loss only the pixels that were still waiting are traced again. The caller must then give
// the attempt a new ticket, and add no more results of the old one.
class Attempt {
 public:
  Attempt(const PixelRect& rect, uint32_t top, uint32_t first_sample, uint32_t samples,
          uint32_t credit_per_path, uint32_t channels);

  bool has_paths_to_start() const { return next_path_ < paths(); }
  // The next paths, at most `most` of them. It must have some to start.
  PathRange start(uint32_t most);

  // Takes the records of a kResults run. If they are malformed it throws BadInput, and then
  // believes nothing that it has summed: the next `restart` covers every pixel.
  void add(ByteView records);
  // Forgets the pixels that are not final, and gives the number of their paths that were started.
  uint32_t restart();

  bool is_complete() const { return !has_paths_to_start() && credit_out_ == 0 && !is_spoiled_; }
  uint32_t paths() const { return static_cast<uint32_t>(credit_due_.size()) * samples_; }
  uint32_t credit_per_path() const { return credit_per_path_; }
  uint64_t credit_out() const { return credit_out_; }
  const TileSums& sums() const { return sums_; }

 private:
  void skip_final_pixels();

  const uint32_t top_;  // The piece's first row, within its tile.
  const uint32_t first_sample_;
  const uint32_t samples_;
  const uint32_t credit_per_path_;
  TileSums sums_;
  std::vector<uint32_t> credit_due_;  // For each pixel, counting that of paths not yet started.
  uint32_t next_path_ = 0;
  uint64_t credit_out_ = 0;
  bool is_spoiled_ = false;
};

}  // namespace ferry
