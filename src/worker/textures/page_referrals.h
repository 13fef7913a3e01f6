#pragma once

#include "protocol/terms.h"
#include "protocol/wire/page_name.h"
#include "runtime/runtime.h"

namespace ferry {

// Keeps the holder of a texture that the whole farm wants from sending it to every worker. While it
// serves more than its allowance, it sends most askers of a page on to the last one that got it. A
// referral costs the asker a round trip, so a holder within its allowance makes none.
class PageReferrals {
 public:
  // It allows `burst` bytes at once, and as many again every few seconds.
  explicit PageReferrals(uint64_t burst) : burst_(static_cast<double>(burst)) {}

  // Who should have the page, or kNoWorker if the holder is to serve it.
  WorkerNumber refer(const PageName& page, WorkerNumber asker, Instant now);
  void note_served(const PageName& page, WorkerNumber asker, Instant now);

 private:
  struct Served {
    uint32_t tag = 0;
    WorkerNumber to = kNoWorker;
    uint16_t referrals = 0;
  };

  double recent_bytes(Instant now) const;

  double burst_;
  double bytes_ = 0;  // Served, less what the time since has paid for.
  Instant counted_at_;
  std::vector<Served> served_;  // By a hash of the page. A newer one takes an older one's place.
};

}  // namespace ferry
