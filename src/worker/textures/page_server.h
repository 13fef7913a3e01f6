#pragma once

#include <deque>
#include <unordered_map>

#include "protocol/wire/page_name.h"
#include "scene/page_cache.h"
#include "worker/common/context.h"
#include "worker/storage/partial_textures.h"
#include "worker/textures/page_fetcher.h"

namespace ferry {

// Answers calls for texture pages, from the page cache if it can. The pages that several calls need
// from the disk are read together, and cached for the next worker that asks. However many workers
// ask at once, only a few answers are in memory. A call that is repeated while it waits keeps its
// place, and is answered once.
//
// Once it has sent more than its allowance of pages that it had sent before, it declines calls, and
// their askers turn to proxies (page_proxies.h). Those cost a page that nobody else wants two more
// hops, so otherwise it declines none. Its allowance grows with what it fetches itself, since
// proxies relieve nobody if all are as busy.
// It also answers the calls that reach this worker as a proxy.
class PageServer {
 public:
  PageServer(const WorkerContext& context, PageCache& cache, PageFetcher& fetcher)
      : context_(context), cache_(cache), fetcher_(fetcher) {}

  void also_serve(PartialTextures& textures) { partial_ = &textures; }
  void serve(const pb::ReadPages& request, Endpoint::Respond respond);

 private:
  struct Call {
    uint64_t key = 0;  // A hash of the request.
    std::vector<PageName> names;
    Endpoint::Respond respond;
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

  bool declines(std::span<const PageName> names);
  void serve_as_proxy(const pb::ReadPages& request, Endpoint::Respond respond);
  void answer_from_cache(std::span<const PageName> names, const Endpoint::Respond& respond) const;
  void fill_from_cache(Call& call) const;
  bool is_link_full() const;
  void enqueue(Call call);
  void start_reading();
  void go_on_reading();

  const WorkerContext& context_;
  PageCache& cache_;
  PartialTextures* partial_ = nullptr;
  PageFetcher& fetcher_;
  Instant allowance_spent_until_;
  uint64_t fetched_bytes_ = 0;  // The fetcher's count, when it was last added to the allowance.
  Instant last_declined_;
  std::deque<Call> waiting_;
  std::unordered_map<uint64_t, Call*> waiting_by_key_;
  bool is_under_way_ = false;  // Whether a disk read or a timer is pending.
};

}  // namespace ferry
