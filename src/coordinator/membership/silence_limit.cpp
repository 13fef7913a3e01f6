#include "coordinator/membership/silence_limit.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr size_t kWitnesses = 3;

}  // namespace

void SilenceLimit::note(WorkerNumber worker, Duration silence, Instant now) {
  if (2 * silence <= kLeastSilence || silence > 2 * limit_) return;
  Silence& longest = longest_[worker];
  if (silence >= longest.length || now - longest.ended > kMostSilence / 2) longest = {silence, now};
}

void SilenceLimit::review(Instant now) {
  std::erase_if(longest_,
                [&](const auto& entry) { return now - entry.second.ended > kMostSilence; });
  limit_ = kLeastSilence;
  if (longest_.size() < kWitnesses) return;
  std::vector<Duration> lengths;
  lengths.reserve(longest_.size());
  for (const auto& [worker, silence] : longest_) lengths.push_back(silence.length);
  const auto shared = lengths.end() - kWitnesses;
  std::ranges::nth_element(lengths, shared);
  limit_ = std::min(2 * *shared, kMostSilence);
}

}  // namespace ferry
