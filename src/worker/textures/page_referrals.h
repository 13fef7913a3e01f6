#pragma once

#include "protocol/terms.h"
#include "protocol/wire/page_name.h"
#include "runtime/runtime.h"

namespace ferry {

// Saves the holder of a popular texture from sending it to every worker. While the holder is over
// its rate limit, it refers most askers of a page to the last worker that got that page. A referral
// costs the asker a round trip, so a holder under the limit makes none.
class PageReferrals {
 public:
  // The limit is a token bucket of `burst` bytes, which refills in a few seconds.
  explicit PageReferrals(uint64_t burst) : burst_(static_cast<double>(burst)) {}

  // Returns a peer that probably has the page, or kNoWorker if the holder must serve it.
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
  double bytes_ = 0;  // The bytes served recently, as of `counted_at_`.
  Instant counted_at_;
  std::vector<Served> served_;  // A hash table of pages, in which a collision overwrites.
};

}  // namespace ferry
