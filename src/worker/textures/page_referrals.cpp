#include "worker/textures/page_referrals.h"

#include "base/knob.h"

namespace ferry {
namespace {

constexpr Duration kBurstPeriod = 4s;
constexpr size_t kRememberedPages = 1 << 15;
// The most referrals to one worker for one page. The holder so serves one asker in sixteen.
constexpr uint16_t kMaxReferrals = 15;

uint64_t hash_of(const PageName& page) { return ferry::hash_of(page.texture.low, page.offset); }

}  // namespace

WorkerNumber PageReferrals::refer(const PageName& page, WorkerNumber asker, Instant now) {
  if (recent_bytes(now) <= burst_ || FERRY_KNOB(PAGE_REFERRALS, 1) == 0) return kNoWorker;
  const uint64_t hash = hash_of(page);
  Served& served = served_[hash % kRememberedPages];
  if (served.tag != hash >> 32 || served.to == asker || served.referrals == kMaxReferrals)
    return kNoWorker;
  ++served.referrals;
  return served.to;
}

void PageReferrals::note_served(const PageName& page, WorkerNumber asker, Instant now) {
  bytes_ = min(recent_bytes(now) + page.bytes, 2 * burst_);
  counted_at_ = now;
  served_.resize(kRememberedPages);
  const uint64_t hash = hash_of(page);
  served_[hash % kRememberedPages] = {static_cast<uint32_t>(hash >> 32), asker};
}

double PageReferrals::recent_bytes(Instant now) const {
  return max(0.0, bytes_ - burst_ * seconds(now - counted_at_) / seconds(kBurstPeriod));
}

}  // namespace ferry
