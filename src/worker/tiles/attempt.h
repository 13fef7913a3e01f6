#pragma once

#include "worker/inbox/bundle.h"

namespace ferry {

// A home's record of one piece: the paths that it has started, and the results that have come back.
//
// Credit is counted for each pixel, and a pixel's sums are final once all its credit is back. So
// after a loss, `restart` traces again only the pixels that were still waiting. The caller must
// then give the attempt a new ticket, and must add no more results of the old one.
class Attempt {
 public:
  // `blank` has the piece's rectangle, and no samples.
  Attempt(TileSums blank, uint32_t top, uint32_t first_sample, uint32_t samples,
          uint32_t credit_per_path, const IndirectClamp& clamp = {});

  bool has_paths_to_start() const { return next_path_ < paths(); }
  // Starts at most `most` more paths. There must be some left to start.
  PathRange start(uint32_t most);

  // Adds the records of a kResults run. If they are malformed it throws BadInput, and all its sums
  // become suspect, so the next `restart` covers every pixel.
  void add(ByteView records);
  // Clears the pixels that are not final, and returns how many of their paths had been started.
  uint32_t restart();

  bool is_complete() const { return !has_paths_to_start() && parts_out_ == 0 && !is_spoiled_; }
  uint32_t paths() const { return static_cast<uint32_t>(credit_due_.size()) * samples_; }
  uint32_t final_paths() const {
    return static_cast<uint32_t>(std::ranges::count(credit_due_, 0)) * samples_;
  }
  uint32_t credit_per_path() const { return credit_per_path_; }
  // In whole credits, as is `credit_per_path`.
  uint64_t credit_out() const { return divide_up<uint64_t>(parts_out_, kWholeCredit); }
  // Whether some credit has come home in parts, so that there may be many rays for each that is
  // out.
  bool has_long_paths() const { return has_long_paths_; }
  // A pixel's sums lack its split samples until it is final.
  const TileSums& sums() const { return sums_; }
  size_t sums_bytes() const { return sums_.sums().size_bytes() + split_.bytes_when_empty(); }
  // What its split samples take, and what the paths that are out would take if they all were split.
  size_t split_bytes() const { return split_.bytes_with(credit_out() / credit_per_path_); }
  size_t split_bytes_per_path() const { return split_.bytes_with(1) - split_.bytes_with(0); }

 private:
  void skip_final_pixels();

  const uint32_t top_;  // The piece's first row, within its tile.
  const uint32_t first_sample_;
  const uint32_t samples_;
  const uint32_t credit_per_path_;
  TileSums sums_;
  SplitSamples split_;
  std::vector<uint32_t> credit_due_;  // In parts, by pixel, including that of unstarted paths.
  uint32_t next_path_ = 0;
  uint64_t parts_out_ = 0;
  bool has_long_paths_ = false;
  bool is_spoiled_ = false;
};

}  // namespace ferry
