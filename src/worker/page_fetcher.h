#pragma once

#include <deque>

#include "worker/bundle.h"
#include "worker/stage.h"

namespace ferry {

// Gets the texture pages that parked hits are waiting for, from the workers that serve the regions
// they are stored with, this one included. The oldest hits are served first, and replies have a
// pool of their own. A group holds on to its pages until it has been shaded, so it cannot lose them
// to the cache, however small that is.
class PageFetcher {
 public:
  struct Group {
    ParkedHits hits;
    PinnedPages pinned;
    uint64_t page_bytes = 0;
    int calls = 0;
    bool failed = false;

    uint32_t job() const { return hits.bundle.job(); }
  };
  struct Handlers {
    std::function<void()> on_ready;
    std::function<void(const Ticket&)> on_lost;
  };

  PageFetcher(WorkerContext& context, const Stage& stage, Handlers handlers);

  void park(ParkedHits hits);
  // A group whose pages have all come, or null. Its memory stays counted until it is given back.
  std::shared_ptr<Group> take_ready();
  void give_back(const Group& group);

  size_t waiting_memory() const { return waiting_memory_; }

 private:
  void request_more();
  void request(const StagedJob& job, const std::shared_ptr<Group>& group);
  bool accept(const StagedJob& job, Group& group, const std::vector<PageName>& pages,
              std::string data);
  void finish_call(const std::shared_ptr<Group>& group);

  WorkerContext& context_;
  const Stage& stage_;
  Handlers handlers_;
  std::deque<ParkedHits> waiting_;
  std::deque<std::shared_ptr<Group>> ready_;
  size_t waiting_memory_ = 0;
  size_t groups_out_ = 0;
  uint64_t reply_bytes_ = 0;
};

}  // namespace ferry
