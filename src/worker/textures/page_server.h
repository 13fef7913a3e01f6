#pragma once

#include <deque>
#include <unordered_map>

#include "protocol/wire/page_name.h"
#include "scene/page_cache.h"
#include "worker/common/context.h"
#include "worker/storage/partial_textures.h"
#include "worker/storage/referral_tree.h"

namespace ferry {

// Answers calls for texture pages, from the page cache if it can. The pages that several calls need
// from the disk are read together, and cached for the next worker that asks. However many workers
// ask at once, only a few answers are in memory. A call that is repeated while it waits keeps its
// place, and is answered once.
//
// While it serves more than its allowance, it refers each asker of a page to its parent in that
// page's ReferralTree. A referral costs the asker a round trip, so otherwise it makes none.
class PageServer {
 public:
  PageServer(const WorkerContext& context, PageCache& cache)
      : context_(context), cache_(cache), referrals_(context.budget.referrals()) {}

  void also_serve(PartialTextures& textures) { partial_ = &textures; }
  void serve(const pb::ReadPages& request, Endpoint::Respond respond);

 private:
  struct Call {
    uint64_t key = 0;  // A hash of the request.
    std::vector<PageName> names;
    Endpoint::Respond respond;
    pb::Response response;  // It has the referrals. Referred pages are not in `names`.
    std::string pages;
    // Cache misses, and their offsets in `pages`.
    std::vector<std::pair<PageName, size_t>> lacking;
    std::vector<std::pair<PageName, size_t>> partial;  // The same, of textures that the disk lacks.
    // The asker may have refused a cached page. If its index is at fault, only the disk shows that.
    bool insists = false;
    std::string error;
    std::string malformed;

    std::span<uint8_t> room_for(const PageName& name, size_t place);
  };

  static void read_lacking(const BlobStore& blobs, std::vector<Call>& calls);
  static void answer(Call& call);
  void read_partial(Call& call) const;

  std::optional<WorkerNumber> refer(const pb::ReadPages& request, const PageName& name);
  void fill_from_cache(Call& call) const;
  bool is_link_full() const;
  void enqueue(Call call);
  void start_reading();
  void go_on_reading();

  const WorkerContext& context_;
  PageCache& cache_;
  PartialTextures* partial_ = nullptr;
  ReferralTree referrals_;
  Instant allowance_spent_until_;
  Instant last_referral_;
  std::deque<Call> waiting_;
  std::unordered_map<uint64_t, Call*> waiting_by_key_;
  bool is_under_way_ = false;  // Whether a disk read or a timer is pending.
};

}  // namespace ferry
