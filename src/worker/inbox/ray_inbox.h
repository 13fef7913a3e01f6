#pragma once

#include <functional>
#include <map>
#include <span>

#include "worker/inbox/bundle.h"

namespace ferry {

// The priority queue of work that waits for a compute thread. It is ordered by job, then by the
// ticket's age, then by arrival. Attempts of the same age share bundles, so adding a run of one ray
// costs little more than a copy.
//
// The inbox refuses nothing. Its callers keep it bounded: CongestionControl::admit for the rays
// that arrive, and Home for new paths and deferred rays.
class RayInbox {
 public:
  // Returns as many of the first rays as are sure to take no more of the inbox's memory than
  // `room`.
  static ByteView fitting(ByteView rays, size_t room);
  // The memory grows by no more than `room`, or else by what these rays must take.
  void add(const Ticket& ticket, ByteView rays, size_t room = SIZE_MAX);
  void add(const Ticket& ticket, const PathRange& starts);

  // Removes about `rays_of(job)` rays of the first of `jobs` that has any. To prevent starvation,
  // one call in four starts instead with the bundle of these jobs that has waited longest.
  std::vector<Bundle> take(const std::function<size_t(uint32_t job)>& rays_of,
                           std::span<const uint32_t> jobs);
  std::vector<Bundle> take(size_t rays, std::span<const uint32_t> jobs) {
    return take([rays](uint32_t) { return rays; }, jobs);
  }

  // Returns the length of the longest prefix of `jobs` that has fewer than `rays` rays here.
  size_t jobs_with_fewer(size_t rays, std::span<const uint32_t> jobs) const;
  bool has_rays(size_t rays, std::span<const uint32_t> jobs) const {
    return jobs_with_fewer(rays, jobs) < jobs.size();
  }

  // Counts the rays that would be taken before a new ray with this ticket: those of earlier jobs in
  // `lineup`, and those of its own job in its pass or an earlier one.
  size_t rays_before(const Ticket& ticket, std::span<const uint32_t> lineup) const;

  // Nothing of these jobs is being taken. So `unstarted_paths` leaves them out, and their rays come
  // before no other job's.
  void set_stalled_jobs(std::vector<uint32_t> jobs) { stalled_ = std::move(jobs); }
  bool is_stalled(uint32_t job) const { return std::ranges::count(stalled_, job) > 0; }
  size_t stalled_jobs() const { return stalled_.size(); }

  void drop_if(const std::function<bool(const Ticket&)>& is_useless);

  void for_each_ticket(const auto& visit) const {
    for (const auto& [key, bundle] : bundles_)
      bundle.for_each_share([&](const Ticket& ticket, ByteView) { visit(ticket); });
  }
  bool has_first_pass(uint32_t job) const;
  std::vector<uint32_t> jobs() const;
  size_t memory() const { return memory_; }
  size_t ray_count() const { return ray_count_; }
  size_t unstarted_paths() const;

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
    size_t unstarted_paths = 0;
    std::array<size_t, kNoPass> rays_in_pass{};
  };

  void account(const Bundle& bundle, int sign);

  Bundles bundles_;
  std::map<uint32_t, Holding> holdings_;  // Only for jobs that have work here.
  uint64_t next_serial_ = 0;
  uint64_t turns_ = 0;
  size_t memory_ = 0;
  size_t ray_count_ = 0;
  std::vector<uint32_t> stalled_;
};

}  // namespace ferry
