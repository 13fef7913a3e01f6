#pragma once

#include "coordinator/membership/membership.h"
#include "coordinator/recall/stamps.h"
#include "coordinator/recall/take_back.h"

namespace ferry {

// Finds the keepers that have copies of changes that etcd has forgotten, and gathers all the copies
// on the farm. It also decides `LeaderContext::may_lack_records`.
class Recall {
 public:
  using Take = std::function<void(const pb::RecordCopy&)>;
  // Reads all of a keeper's copies. The callback is told whether it got them all.
  using Read = std::function<void(const Take&, const std::function<void(bool)>&)>;

  // `on_gathered` is to end this leader's term, so that the next can start from mended records.
  Recall(LeaderContext& context, const Membership& membership, const Election::Entries& entries,
         std::function<void(Gathering)> on_gathered);

  void hear(WorkerNumber worker, const pb::Heartbeat& heartbeat);
  // Hears of a keeper that is not a worker, and of the highest of its serials that could be news.
  // Returns true if it is.
  bool hear(const std::string& keeper, uint64_t serial, Read read);
  // Call it once a tick, when the workers have had time to report.
  void review();

  // Whether the worker has been heard, and has no copy that could be news.
  bool is_checked(WorkerNumber worker) const;
  // Whether the worker has been heard, with a disk that this farm has used.
  bool has_served(WorkerNumber worker) const { return veterans_.contains(worker); }
  // The highest serial that the worker has a copy of, or zero.
  uint64_t newest_on(WorkerNumber worker) const {
    return newest_.contains(worker) ? newest_.at(worker) : 0;
  }
  // Whether news is about to be gathered. This is so for one try at each keeper that has some.
  bool expects_news() const { return is_awaited_ || has_untried(); }
  // While etcd is known to have gone back in time, and the only copies of some change may be on
  // workers that have not been checked: those workers. The records cannot be trusted meanwhile.
  std::vector<WorkerNumber> awaited_keepers() const;

  // Reads a node's copies, a page at a time. `done` is told whether it got them all.
  void read(const Address& node, const Take& take, const std::function<void(bool)>& done,
            uint64_t from = 0) const;
  // Gives a worker copies, which are in the order of their serials. Each change goes whole.
  void give(WorkerNumber worker, const std::shared_ptr<const std::vector<pb::RecordCopy>>& copies,
            const std::function<void(bool)>& done, size_t from = 0) const;

  bool has_heard_the_store = true;  // Until then, any of its copies could be news.

 private:
  struct OtherNews {
    uint64_t serial = 0;
    Read read;
  };

  bool has_untried() const { return !untried_.empty() || has_untried_others_; }
  void read_others(const Runtime::Task& then);
  void gather();
  void read_from(bool has_news, const Runtime::Task& then);
  void finish();

  LeaderContext& context_;
  const Membership& membership_;
  const std::function<void(Gathering)> on_gathered_;
  const std::map<std::string, WorkerNumber> known_at_first_ = membership_.known();
  Stamps stamps_;
  std::map<WorkerNumber, uint64_t> newest_;     // The highest serial on each worker that was heard.
  std::map<WorkerNumber, uint64_t> unchecked_;  // With their marks, as in HistoryRecord.recalled.
  std::set<WorkerNumber> untried_;
  std::set<WorkerNumber> veterans_;
  std::map<uint64_t, OtherNews> other_news_;  // By the marks of the keepers that are not workers.
  bool has_untried_others_ = false;
  std::optional<Gathering> gathering_;
  bool is_awaited_ = false;
  Instant next_try_;
  Instant last_news_;
  Lifetime lifetime_;
};

}  // namespace ferry
