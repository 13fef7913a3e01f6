#pragma once

#include <deque>

#include "coordinator/blobs/blob_table.h"
#include "coordinator/membership/membership.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {

// The most ids handled in one tick by the listings, and again by the directory's long tasks.
inline constexpr size_t kIdsPerTick = 8 * kMaxIdsPerCall;

// Keeps a BlobTable in step with the workers' disks. Each heartbeat has a count of the changes to
// the worker's blobs. When it rises, the leader pulls the changes, a page at a time. The first
// listing of a term or session has all the worker's blobs. Because the leader pulls, it takes in a
// bounded number of ids a tick however many workers have changes.
class BlobListings {
 public:
  // `all_answered` is false if a worker was down, restarted, or did not answer.
  using Done = std::function<void(bool all_answered)>;
  // Whether the workers are also to withdraw what they have offered for collection (blob_gc.h).
  enum class Offers { kKeep, kWithdraw };

  BlobListings(LeaderContext& context, const Membership& membership, BlobTable& table)
      : context_(context), membership_(membership), table_(table) {}

  // Call it once a tick. It renews the budget of ids, and asks the workers that have changes.
  void review();
  void forget_worker(WorkerNumber worker);

  // Calls back when the table has all that these workers had at the time of this call.
  void catch_up(std::span<const WorkerNumber> workers, Offers offers, Done done);
  // Returns the live workers whose first listing has neither finished nor failed.
  std::vector<WorkerNumber> unlisted() const;
  // Whether the table has all the changes that the worker has announced.
  bool is_current(WorkerNumber worker) const {
    return worker < listings_.size() &&
           listings_[worker].changes >= membership_[worker].blob_changes;
  }

 private:
  struct Wait {
    size_t left;
    Done done;
    bool all_answered = true;
  };
  using Waits = std::vector<std::shared_ptr<Wait>>;
  struct Listing {
    uint64_t cursor = 0;
    std::optional<uint64_t> changes;  // The worker's count of changes at its last full listing.
    bool is_under_way = false;        // Whether the worker is queued, or is being asked.
    bool has_more = true;             // Whether more pages follow the last one.
    bool has_failed = false;
    bool withdraws = false;
    Waits next_waits;  // Callers that came after the last call was sent, and need the next.
    Waits waits;
    std::shared_ptr<Lifetime> session = std::make_shared<Lifetime>();
  };

  Listing& listing_of(WorkerNumber worker);
  void enqueue(WorkerNumber worker);
  void ask_next();
  void ask(WorkerNumber worker);
  void hear(WorkerNumber worker, const pb::Response& response);
  static void finish(const Waits& waits, bool answered);

  LeaderContext& context_;
  const Membership& membership_;
  BlobTable& table_;
  std::deque<Listing> listings_;  // By worker.
  std::deque<WorkerNumber> queue_;
  size_t ids_asked_ = 0;  // In this tick.
};

}  // namespace ferry
