#pragma once

#include <functional>
#include <map>
#include <span>

#include "worker/inbox/bundle.h"

namespace ferry {

// The work that waits for a compute thread, sorted by job and age, and then in the order that it
// came. Attempts of one age share their bundles, so a run of one ray costs little more than a copy.
class RayInbox {
 public:
  void add(const Ticket& ticket, ByteView rays);
  void add(const Ticket& ticket, const PathRange& starts);

  // About `rays` rays of the first of `jobs` that has any, or nothing. Old work goes first. But one
  // turn in four starts with whatever of theirs has waited longest, so that no ray waits without
  // limit.
  std::vector<Bundle> take(size_t rays, std::span<const uint32_t> jobs);

  // How many of the first `jobs` have fewer than `rays` rays here between them.
  size_t jobs_with_fewer(size_t rays, std::span<const uint32_t> jobs) const;
  bool has_rays(size_t rays, std::span<const uint32_t> jobs) const {
    return jobs_with_fewer(rays, jobs) < jobs.size();
  }

  // The rays that would be taken before a new one of this ticket: those of the jobs before its own
  // in `lineup`, and those of its own job's passes up to its own.
  size_t rays_before(const Ticket& ticket, std::span<const uint32_t> lineup) const;

  void drop_if(const std::function<bool(const Ticket&)>& is_useless);

  bool has_first_pass(uint32_t job) const;
  std::vector<uint32_t> jobs() const;
  size_t memory() const { return memory_; }
  size_t ray_count() const { return ray_count_; }
  size_t unstarted_paths() const { return unstarted_paths_; }

 private:
  struct Key {
    uint32_t job;
    uint16_t age;
    uint64_t serial;

    friend auto operator<=>(const Key&, const Key&) = default;
  };
  using Bundles = std::map<Key, Bundle>;

  struct Holding {
    size_t memory = 0;
    size_t rays = 0;
    std::array<size_t, kNoPass> rays_in_pass{};
  };

  void account(const Bundle& bundle, int sign);

  Bundles bundles_;
  std::map<uint32_t, Holding> holdings_;  // Of the jobs that have any.
  uint64_t next_serial_ = 0;
  uint64_t turns_ = 0;
  size_t memory_ = 0;
  size_t ray_count_ = 0;
  size_t unstarted_paths_ = 0;
};

}  // namespace ferry
