#pragma once

#include <array>

#include "store/etcd_calls.h"

namespace ferry {

// Metadata in an etcd cluster. Calls block threads of the disk pool.
//
// A transaction goes to one member, once. etcd's store has no checksums, so a member can be wrong
// without knowing it. If there are three or more, the outcome of a transaction with a condition
// therefore counts only when a second member bears it out, and is unknown otherwise. A member that
// fails, is slow or is contradicted goes to the back of the line. A cluster that has lately been
// slow is given longer, since to repeat its transactions would only add to its load. Each kind of
// transaction has a pace of its own, since prompt reads say nothing of how long a write takes.
//
// Whoever writes also drops the history that it leaves, and makes room if the quota is reached.
class EtcdMetadata final : public Metadata {
 public:
  // Each is "http://HOST:PORT", or "https://HOST:PORT" with TLS. Throws BadInput if not.
  EtcdMetadata(Runtime& runtime, std::vector<std::string> members, etcd::Access access = {});

  void transact(Transaction transaction, Done done) override;
  // Why etcd turned this user's last write away, or an empty string. A read cannot show that.
  const std::string& refusal_to_write() const { return refusal_to_write_; }

 private:
  using Connection = std::shared_ptr<etcd::Client>;
  struct Idle {
    Connection connection;
    size_t member;
    Instant since;
  };
  struct Pace {
    Duration patience() const;

    Duration slowest_lately{};  // Of the calls that were answered.
    uint32_t timeouts_in_a_row = 0;
    Instant last_used;
  };
  struct Call;
  struct Exchange;

  Connection take_connection(size_t member);
  Pace& pace_of(const Transaction& transaction);
  Duration patience_for(const Transaction& transaction);
  std::optional<TransactionOutcome> conclude(Exchange& exchange);
  void note_failure(size_t member, const std::string& error);
  void note_answer(const Call& slowest);
  void send_to_back(size_t member);
  void drop_history(const Transaction& written, uint64_t revision);
  void make_room();

  Runtime& runtime_;
  std::vector<std::string> members_;
  etcd::Access access_;
  std::vector<size_t> line_;  // The first is asked, and the second bears it out.
  std::vector<Instant> failed_at_;
  std::vector<Idle> idle_;
  std::array<Pace, 3> paces_;  // Of reads, of plain writes, and of all that has a condition.
  size_t failures_in_a_row_ = 0;
  std::string refusal_to_write_;

  uint64_t next_compaction_ = 0;  // A revision, or zero.
  uint64_t bytes_since_compaction_ = 0;
  Instant compacted_at_;
  bool is_compacting_ = false;
  Instant next_room_making_;
  Lifetime lifetime_;
};

}  // namespace ferry
