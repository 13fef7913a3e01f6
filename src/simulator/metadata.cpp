#include "simulator/metadata.h"

namespace ferry::simulator {
namespace {

constexpr Duration kPatience = 1500ms;
constexpr Duration kLongestDelay = 12s;

}  // namespace

bool MetadataCluster::holds(const Transaction::Condition& condition) const {
  using Kind = Transaction::Condition::Kind;
  const auto entry = entries_.find(condition.key);
  if (entry == entries_.end()) return condition.kind == Kind::kAbsent;
  if (!condition.floor.empty() && entry->second <= condition.floor) return false;
  return (condition.kind == Kind::kEquals && entry->second == condition.value) ||
         (condition.kind == Kind::kSortsBefore && entry->second < condition.value);
}

TransactionOutcome MetadataCluster::apply(const Transaction& transaction, const Address& from) {
  const size_t operations = transaction.writes.size() + transaction.read_prefixes.size();
  const size_t bytes = transaction.written_bytes();
  if (operations > Transaction::kMaxOperations || bytes > Transaction::kMaxBytes)
    throw Violation("a transaction has {} operations and {} bytes", operations, bytes);
  if (transaction.condition && !holds(*transaction.condition)) return {};

  for (const auto& [key, value] : transaction.writes) {
    last_writer_ = from;
    entries_.erase(key);
    if (value) entries_[key] = *value;
    if (on_write) on_write(key, !value);
  }
  TransactionOutcome outcome{true};
  for (const std::string& prefix : transaction.read_prefixes) {
    size_t left = transaction.read_limit > 0 ? transaction.read_limit : entries_.size();
    for (auto entry = entries_.lower_bound(std::max(prefix, transaction.read_after + '\0'));
         left > 0 && entry != entries_.end() && entry->first.starts_with(prefix); ++entry, --left) {
      outcome.entries.insert(*entry);
    }
  }
  return outcome;
}

void SimulatedMetadata::transact(Transaction transaction, Done done) {
  if (!network_.is_open(address_, MetadataCluster::kAddress) || random_.chance(cluster_.doubt)) {
    if (random_.chance(0.5f)) {
      timeline_.after(random_.spread(cluster_.latency, kLongestDelay),
                      [&cluster = cluster_, from = address_, transaction] {
                        cluster.apply(transaction, from);
                      });
    }
    return process_.post(random_.chance(0.7f) ? kPatience : cluster_.latency,
                         [done = std::move(done)] { done(std::nullopt); });
  }
  const auto one_way = [this] {
    return random_.spread(cluster_.latency / 4, cluster_.latency * 2);
  };
  auto answer = lifetime_.guard([this, back = one_way(), done](TransactionOutcome outcome) {
    process_.post(back, [done, outcome = std::move(outcome)] { done(outcome); });
  });
  timeline_.after(one_way(), [&cluster = cluster_, from = address_, transaction, answer]() mutable {
    answer(cluster.apply(transaction, from));
  });
}

}  // namespace ferry::simulator
