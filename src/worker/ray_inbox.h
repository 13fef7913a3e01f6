#pragma once

#include <functional>
#include <map>

#include "worker/bundle.h"

namespace ferry {

// The work that waits for a compute thread, sorted by age, with each attempt's rays together.
class RayInbox {
 public:
  void add(const Ticket& ticket, ByteView rays);
  void add(const Ticket& ticket, const PathRange& starts);

  // About `rays` rays of one job for which `is_ready` holds, or nothing. Old work goes first, but
  // one turn in four sweeps through the rest, so that no ray waits without limit.
  std::vector<Bundle> take(size_t rays, const std::function<bool(uint32_t job)>& is_ready);

  // Whether `take` could give that many.
  bool has_rays(size_t rays, const std::function<bool(uint32_t job)>& is_ready);

  // Throws away all that it has of the youngest attempt. It must not be empty.
  Ticket shed_youngest();
  void drop_if(const std::function<bool(const Ticket&)>& is_useless);

  std::vector<uint32_t> jobs() const;
  size_t memory() const { return memory_; }
  size_t unstarted_paths() const { return unstarted_paths_; }

 private:
  using Key = std::pair<Ticket, uint64_t>;
  using Bundles = std::map<Key, Bundle>;

  Bundles::iterator first_ready(Bundles::iterator from,
                                const std::function<bool(uint32_t)>& is_ready);
  Bundle remove(Bundles::iterator& place);

  Bundles bundles_;
  uint64_t next_serial_ = 0;
  uint64_t turns_ = 0;
  Ticket swept_;
  size_t memory_ = 0;
  size_t unstarted_paths_ = 0;
};

}  // namespace ferry
