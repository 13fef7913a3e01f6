#include "store/etcd_metadata.h"

#include <algorithm>
#include <future>

#include "base/units.h"

namespace ferry {
namespace {

using Clock = std::chrono::steady_clock;

// The timeout for getting a thread, and for each silence of a prompt cluster.
constexpr Duration kPatience = 1500ms;
// etcd itself gives a transaction up after seven seconds.
constexpr Duration kMostPatience = 10s;
// For a slow cluster, the timeout is this many times its slowest recent answer.
constexpr int kTimesTheSlowest = 4;
constexpr Duration kPaceLifetime = 30s;
constexpr Duration kLongestRest = 1s;
constexpr Duration kSlowAnswer = 500ms;
// For this long, a member that has failed does not take the place of one that is only slow.
constexpr Duration kDistrust = 30s;
// With fewer members, to need two would mean that none could be spared.
constexpr size_t kMembersForAWitness = 3;
// etcd keeps between one and two such spans of history.
constexpr uint64_t kBytesBetweenCompactions = 4 * kMegabyte;
constexpr Duration kTimeBetweenCompactions = 30s;
constexpr Duration kPauseAfterMakingRoom = 2s;

// Whether the condition is all that a witness need check, and is the same before and after.
bool only_tests_its_condition(const Transaction& transaction) {
  const Transaction::Condition& condition = *transaction.condition;
  return transaction.read_prefixes.empty() &&
         std::ranges::all_of(transaction.writes, [&](const auto& write) {
           return condition.kind == Transaction::Condition::Kind::kSortsBefore &&
                  write.first == condition.key && write.second && *write.second < condition.value;
         });
}

}  // namespace

struct EtcdMetadata::Call {
  template <typename Ask>
  void make(Ask ask) {
    const Clock::time_point start = Clock::now();
    try {
      answer = ask(*connection);
    } catch (const Failure& failure) {
      error = failure.what();
      is_refused = dynamic_cast<const etcd::Refusal*>(&failure) != nullptr;
    }
    took = std::chrono::duration_cast<Duration>(Clock::now() - start);
  }

  size_t member = 0;
  Connection connection;  // Null if there is no such call.
  std::optional<etcd::Answer> answer;
  std::string error;
  bool is_refused = false;
  Duration took{};
};

struct EtcdMetadata::Exchange {
  // Blocks until both members have answered or failed.
  void carry_out() {
    const auto run = [this](etcd::Client& member) {
      return etcd::run(member, transaction, patience);
    };
    const auto test = [this](etcd::Client& member) {
      return etcd::run(member, {transaction.condition}, patience);
    };
    if (!witness.connection) {
      first.make(run);
      return;
    }
    if (only_tests_its_condition(transaction)) {
      const auto beside = std::async(std::launch::async, [&] { witness.make(test); });
      first.make(run);
      beside.wait();
    } else {
      first.make(run);
      if (!first.answer) return;
      if (first.answer->outcome.succeeded) return read_back();
      witness.make(test);
    }
    is_contradicted = first.answer && witness.answer &&
                      first.answer->outcome.succeeded != witness.answer->outcome.succeeded;
  }

  void read_back() {
    witness.make([this](etcd::Client& member) {
      return etcd::read_back(member, transaction, first.answer->revision, patience);
    });
    is_contradicted = witness.answer && witness.answer != first.answer;
  }

  Transaction transaction;
  Duration patience;
  Call first;
  Call witness;
  bool is_contradicted = false;
};

EtcdMetadata::EtcdMetadata(Runtime& runtime, std::vector<std::string> members, etcd::Access access)
    : runtime_(runtime),
      members_(std::move(members)),
      access_(std::move(access)),
      failed_at_(members_.size()) {
  FERRY_ASSERT(!members_.empty());
  for (const std::string& member : members_) {
    address_in(member, access_.tls);
    line_.push_back(line_.size());
  }
}

void EtcdMetadata::transact(Transaction transaction, Done done) {
  const Duration patience = patience_for(transaction);
  const auto exchange = std::make_shared<Exchange>(
      Exchange{std::move(transaction), patience, {line_[0], take_connection(line_[0])}});
  if (exchange->transaction.condition && members_.size() >= kMembersForAWitness)
    exchange->witness = {line_[1], take_connection(line_[1])};
  runtime_.run_in(
      Runtime::Pool::kDisk,
      [exchange, asked = Clock::now()] {
        if (Clock::now() - asked <= exchange->patience) exchange->carry_out();
      },
      lifetime_.guard([this, exchange, done = std::move(done)] { done(conclude(*exchange)); }));
}

// A handshake costs more than the transaction, but a connection that has rested may have gone
// stale.
EtcdMetadata::Connection EtcdMetadata::take_connection(size_t member) {
  std::erase_if(idle_,
                [this](const Idle& idle) { return runtime_.now() - idle.since > kLongestRest; });
  const auto idle = std::ranges::find(idle_, member, &Idle::member);
  if (idle == idle_.end()) return std::make_shared<etcd::Client>(members_[member], access_);
  Connection connection = std::move(idle->connection);
  idle_.erase(idle);
  return connection;
}

// Two timeouts may come of one silent member. More show that the whole cluster is slow, or that the
// answer is big, and without more time no call could succeed.
Duration EtcdMetadata::Pace::patience() const {
  return std::min(kMostPatience, std::max(backed_off(kPatience, timeouts_in_a_row / 2),
                                          kTimesTheSlowest * slowest_lately));
}

EtcdMetadata::Pace& EtcdMetadata::pace_of(const Transaction& transaction) {
  if (transaction.condition) return paces_[2];
  return paces_[transaction.writes.empty() ? 0 : 1];
}

// A kind that has no recent answer to go by is given at least as long as a read.
Duration EtcdMetadata::patience_for(const Transaction& transaction) {
  for (Pace& pace : paces_) {
    if (runtime_.now() - pace.last_used > kPaceLifetime) pace = {};
  }
  Pace& own = pace_of(transaction);
  own.last_used = runtime_.now();
  if (own.timeouts_in_a_row == 0 && own.slowest_lately > Duration{}) return own.patience();
  return std::max(own.patience(), pace_of({}).patience());
}

std::optional<TransactionOutcome> EtcdMetadata::conclude(Exchange& exchange) {
  Call& first = exchange.first;
  const Call& witness = exchange.witness;
  for (const Call* call : {&std::as_const(first), &witness}) {
    if (call->answer) idle_.push_back({call->connection, call->member, runtime_.now()});
    if (!call->error.empty()) note_failure(call->member, call->error);
  }
  if (!exchange.transaction.writes.empty()) refusal_to_write_ = first.is_refused ? first.error : "";
  const Call& slowest = first.took >= witness.took ? first : witness;
  Pace& pace = pace_of(exchange.transaction);
  if (!first.answer || (witness.connection && !witness.answer)) {
    if (slowest.took >= exchange.patience) ++pace.timeouts_in_a_row;
    if (etcd::means_full(first.error)) make_room();
    return std::nullopt;
  }
  if (exchange.is_contradicted) {
    note_failure(first.member, fmt::format("{} says otherwise", members_[witness.member]));
    return std::nullopt;
  }
  pace.timeouts_in_a_row = 0;
  pace.slowest_lately = std::max(slowest.took, pace.slowest_lately * 9 / 10);
  note_answer(slowest);
  if (exchange.transaction.condition && first.answer->outcome.succeeded)
    drop_history(exchange.transaction, first.answer->revision);
  return std::move(first.answer->outcome);
}

void EtcdMetadata::note_failure(size_t member, const std::string& error) {
  if (++failures_in_a_row_ <= members_.size())
    runtime_.warn("etcd at {}: {}", LogField("peer", members_[member]), error);
  failed_at_[member] = runtime_.now();
  send_to_back(member);
}

void EtcdMetadata::note_answer(const Call& slowest) {
  if (failures_in_a_row_ > 0)
    runtime_.info("etcd at {} answers", LogField("peer", members_[slowest.member]));
  failures_in_a_row_ = 0;
  if (slowest.took > kSlowAnswer && runtime_.now() - failed_at_[line_.back()] > kDistrust)
    send_to_back(slowest.member);
}

void EtcdMetadata::send_to_back(size_t member) {
  std::erase(line_, member);
  line_.push_back(member);
}

// It stays one span behind, so that a witness can still read what was just written. A compaction
// that fails is made good by the next.
void EtcdMetadata::drop_history(const Transaction& written, uint64_t revision) {
  bytes_since_compaction_ += written.written_bytes();
  if (is_compacting_ || (bytes_since_compaction_ < kBytesBetweenCompactions &&
                         runtime_.now() - compacted_at_ < kTimeBetweenCompactions))
    return;
  bytes_since_compaction_ = 0;
  compacted_at_ = runtime_.now();
  const uint64_t oldest_kept = std::exchange(next_compaction_, revision);
  if (oldest_kept == 0) return;
  is_compacting_ = true;
  runtime_.try_in(
      Runtime::Pool::kDisk,
      [connection = take_connection(line_[0]), oldest_kept] {
        etcd::compact(*connection, oldest_kept, kMostPatience);
      },
      lifetime_.guard([this](const std::string&) { is_compacting_ = false; }));
}

void EtcdMetadata::make_room() {
  if (runtime_.now() < next_room_making_) return;
  next_room_making_ = Instant::max();
  runtime_.warn("etcd has reached its quota; dropping its history, and shrinking its files");
  runtime_.run_in(
      Runtime::Pool::kDisk,
      [members = members_, access = access_] { etcd::make_room(members, access); },
      lifetime_.guard([this] { next_room_making_ = runtime_.now() + kPauseAfterMakingRoom; }));
}

}  // namespace ferry
