#include "worker/tiles/attempt.h"

namespace ferry {

Attempt::Attempt(TileSums blank, uint32_t top, uint32_t first_sample, uint32_t samples,
                 uint32_t credit_per_path, const IndirectClamp& clamp)
    : top_(top),
      first_sample_(first_sample),
      samples_(samples),
      credit_per_path_(credit_per_path),
      sums_(std::move(blank)),
      split_(clamp, sums_.rect().area(), first_sample, samples),
      credit_due_(sums_.rect().area(), samples * credit_per_path * kWholeCredit) {
  FERRY_ASSERT(uint64_t{samples} * credit_per_path * kWholeCredit <= UINT32_MAX);
}

PathRange Attempt::start(uint32_t most) {
  FERRY_ASSERT(has_paths_to_start() && most > 0);
  const uint32_t first = next_path_;
  const uint32_t limit = min(paths(), first + most);
  do {
    next_path_ = min(limit, (next_path_ / samples_ + 1) * samples_);
  } while (next_path_ < limit && credit_due_[next_path_ / samples_] > 0);
  const PathRange range{sums_.rect(), first_sample_, samples_, first, next_path_ - first};
  parts_out_ += uint64_t{range.paths} * credit_per_path_ * kWholeCredit;
  skip_final_pixels();
  return range;
}

void Attempt::skip_final_pixels() {
  while (has_paths_to_start() && credit_due_[next_path_ / samples_] == 0)
    next_path_ = (next_path_ / samples_ + 1) * samples_;
}

void Attempt::add(ByteView records) {
  is_spoiled_ = true;
  const uint64_t credit = add_results(records, top_, sums_, credit_due_, &split_);
  if (credit > parts_out_) throw BadInput("more credit came home than went out");
  is_spoiled_ = false;
  parts_out_ -= credit;
  if (credit % kWholeCredit != 0) has_long_paths_ = true;
}

uint32_t Attempt::restart() {
  const uint32_t channels = sums_.channel_count();
  uint32_t wasted = 0;
  for (uint32_t pixel = 0; pixel < credit_due_.size(); ++pixel) {
    if (credit_due_[pixel] == 0 && !is_spoiled_) continue;
    wasted += min(samples_, next_path_ - min(next_path_, pixel * samples_));
    credit_due_[pixel] = samples_ * credit_per_path_ * kWholeCredit;
    std::ranges::fill(sums_.sums().subspan(size_t{pixel} * channels, channels), 0);
    split_.forget(pixel);
  }
  const PixelRect& rect = sums_.rect();
  sums_.parts().drop_pixels([&](Pixel pixel) {
    return credit_due_[(pixel.y - rect.y0) * rect.width() + pixel.x - rect.x0] > 0;
  });
  is_spoiled_ = false;
  parts_out_ = 0;
  next_path_ = 0;
  skip_final_pixels();
  return wasted;
}

}  // namespace ferry
