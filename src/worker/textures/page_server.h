#pragma once

#include <deque>

#include "scene/page_cache.h"
#include "worker/common/context.h"
#include "worker/textures/page_referrals.h"

namespace ferry {

// Answers calls for texture pages, from the cache if it can. What several calls need from the disk
// is read together, and kept for the next worker that asks. However many ask at once, it has only a
// few answers in memory.
class PageServer {
 public:
  PageServer(const WorkerContext& context, PageCache& cache)
      : context_(context), cache_(cache), referrals_(context.budget.sending) {}

  void serve(const pb::ReadPages& request, Endpoint::Respond respond);

 private:
  struct Call {
    std::vector<PageName> names;
    Endpoint::Respond respond;
    pb::Response response;  // With its referrals, whose pages are not among `names`.
    std::string pages;
    std::vector<std::pair<PageName, size_t>> lacking;  // Each with its place in `pages`.
    std::string error;
    std::string malformed;

    std::span<uint8_t> room_for(const PageName& name, size_t place);
  };

  static void read_lacking(const BlobStore& blobs, std::vector<Call>& calls);
  static void answer(Call& call);

  std::optional<WorkerNumber> refer(const pb::ReadPages& request, const PageName& name);
  void fill_from_cache(Call& call) const;
  bool is_link_full() const;
  void start_reading();
  void go_on_reading();

  const WorkerContext& context_;
  PageCache& cache_;
  PageReferrals referrals_;
  Instant last_referral_;
  std::deque<Call> waiting_;
  bool is_under_way_ = false;  // The disk is reading, or a timer is set.
};

}  // namespace ferry
