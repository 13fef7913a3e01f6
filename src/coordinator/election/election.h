#pragma once

#include <deque>

#include "coordinator/config/options.h"
#include "protocol/api.pb.h"
#include "store/metadata.h"

namespace ferry {

// Who leads, and the leader's only way to write.
//
// One key holds "term, sequence number, workers, address, name, URL". The leader raises the
// sequence number with every write, and a few times a second besides. A standby that sees the key
// stand still takes the next term by compare-and-set. Each write is conditional on the key sorting
// before its own successor. So nothing that a deposed leader writes can land, and neither can a
// delayed write after a later one, which makes it safe to repeat a write whose outcome is unknown.
// Timing decides only how soon a takeover happens.
//
// A leader whose key stands still is probed. If its process is gone it is replaced at once. If it
// is there it may only be busy, and has several seconds more before it is taken to be wedged.
//
// A leader is no use without both etcd and the workers. One that cannot reach etcd resigns, and one
// that many workers cannot reach is replaced by a standby that they can.
class Election {
 public:
  using Entries = std::map<std::string, std::string>;
  using Writes = std::map<std::string, std::optional<std::string>>;

  struct Handlers {
    std::function<void(const Entries& everything)> on_elected;
    std::function<void()> on_deposed;
  };

  Election(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata,
           Transport& transport, Handlers handlers);

  uint64_t term() const { return term_; }  // Zero unless this one leads.
  const std::string& leader_url() const { return leader_url_; }

  // Writes land in order, each whole. If the term ends first, `done` is never called.
  void write(Writes writes, std::function<void()> done);
  // Calls back once earlier writes have landed, and this was still the leader at some moment after
  // the call. What it then has in memory is as good as a linearizable read.
  void confirm(std::function<void()> done) { write({}, std::move(done)); }
  // Calls back once the next transaction has landed and its writers have been told. It asks for
  // none.
  void after_next_write(std::function<void()> done) { observers_.push_back(std::move(done)); }
  // The size of the values of all records, once the writes under way have landed.
  uint64_t record_bytes() const { return record_bytes_; }
  // On hearing of a newer term.
  void resign();

  // For the leader to tell the standbys how many workers it has.
  void set_workers(size_t workers) { workers_ = workers; }
  // For a standby: a worker calls on it only while no leader answers, which has been for `unled`.
  void hear_orphan(const Address& worker, Duration unled);

 private:
  struct Pending {
    Writes writes;
    std::function<void()> done;
  };

  struct Orphan {
    Instant since;
    Instant last_heard;
  };

  void tick();
  void probe_leader();
  void observe(const std::optional<std::string>& held);
  bool has_many_orphans(size_t workers_led) const;
  void note_leader(const Address& address);
  void claim(const std::optional<std::string>& held);
  std::string mark(uint64_t term, uint64_t sequence) const;
  void count_record(const std::string& key, uint64_t bytes);
  void send_pending();
  void send(const Transaction& transaction, size_t count);

  const CoordinatorOptions& options_;
  Runtime& runtime_;
  Metadata& metadata_;
  Transport& transport_;
  Handlers handlers_;
  bool in_flight_ = false;

  std::optional<std::string> seen_;
  Instant seen_since_;  // Not counting time in which etcd did not answer.
  Instant probe_at_;
  bool leader_is_gone_ = false;  // By a probe since the key last changed.
  std::string last_claim_;
  std::string leader_url_;
  Address leader_address_;
  std::map<Address, Orphan> orphans_;

  uint64_t term_ = 0;
  uint64_t sequence_ = 0;
  size_t workers_ = 0;
  Instant last_write_;
  Instant last_asked_;  // When the transaction under way was first sent.
  std::map<std::string, uint64_t> record_sizes_;
  uint64_t record_bytes_ = 0;
  std::deque<Pending> pending_;
  std::vector<std::function<void()>> observers_;
  Lifetime lifetime_;
};

// The records whose keys start with `prefix`.
template <typename Record>
std::vector<Record> parse_records(const Election::Entries& entries, const std::string& prefix) {
  std::vector<Record> records;
  for (auto i = entries.lower_bound(prefix); i != entries.end() && i->first.starts_with(prefix);
       ++i) {
    const bool parsed = records.emplace_back().ParseFromString(i->second);
    FERRY_ASSERT(parsed);
  }
  return records;
}

}  // namespace ferry
