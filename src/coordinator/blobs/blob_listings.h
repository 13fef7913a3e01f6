#pragma once

#include <deque>

#include "coordinator/blobs/blob_table.h"
#include "coordinator/membership/membership.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {

// For the calls that ask a worker which blobs it has. It answers them from memory.
inline constexpr Duration kListingTimeout = 3s;
// The budget of one tick, for listings, and again for the directory's long tasks.
inline constexpr size_t kIdsPerTick = 8 * kMaxIdsPerCall;

// Keeps a BlobTable equal to the workers' disks. A heartbeat says how often the worker's blobs have
// changed, and the leader then asks that worker for the changes, a page at a time. The first
// listing of a term or session is all of the worker's blobs. The leader sets the pace, so however
// many workers have news, it takes in a bounded number of ids a tick.
class BlobListings {
 public:
  // `all_answered` is false if a worker was down, restarted, or did not answer.
  using Done = std::function<void(bool all_answered)>;
  // Whether the workers are also to withdraw what they have offered for collection (blob_gc.h).
  enum class Offers { kKeep, kWithdraw };

  BlobListings(LeaderContext& context, const Membership& membership, BlobTable& table)
      : context_(context), membership_(membership), table_(table) {}

  // Once a tick. It renews the allowance of ids, and asks the workers that have news.
  void review();
  void forget_worker(WorkerNumber worker);

  // Calls back when the table has all that these workers had at the time of this call.
  void catch_up(std::span<const WorkerNumber> workers, Offers offers, Done done);
  // The workers that are up, and have neither finished their first listing nor failed to.
  std::vector<WorkerNumber> unlisted() const;

 private:
  struct Wait {
    size_t left;
    Done done;
    bool all_answered = true;
  };
  using Waits = std::vector<std::shared_ptr<Wait>>;
  struct Listing {
    uint64_t cursor = 0;
    std::optional<uint64_t> changes;  // The worker's count, when the table last had all of them.
    bool is_under_way = false;        // It is in the queue, or being asked.
    bool has_more = true;             // The last page was not the end.
    bool has_failed = false;
    bool withdraws = false;
    Waits next_waits;  // They came after the last call was sent, so its answer is too old for them.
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
