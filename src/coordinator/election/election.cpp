#include "coordinator/election/election.h"

#include <algorithm>
#include <sstream>

namespace ferry {
namespace {

const std::string kLeaderKey = "/ferry/leader";
const std::string kDataPrefix = "/ferry/data/";

constexpr Duration kTick = 100ms;
constexpr Duration kBeatPeriod = 350ms;
constexpr Duration kProbeAfter = 800ms;
// A leader whose process still runs is replaced after this much silence.
constexpr Duration kTakeoverSilence = 4600ms;
// A leader resigns after this long without etcd. That is longer than etcd's own elections take.
constexpr Duration kResignationSilence = 5s;
constexpr Duration kOrphanTime = 5s;
constexpr Duration kOrphanSilence = 2s;

struct Mark {
  explicit Mark(const std::string& text) {
    std::istringstream(text) >> std::hex >> term >> sequence >> workers >> address;
  }

  uint64_t term = 0;
  uint64_t sequence = 0;
  size_t workers = 0;
  Address address;
};

std::string position(uint64_t term, uint64_t sequence) {
  return fmt::format("{:016x} {:016x}", term, sequence);
}

}  // namespace

Election::Election(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata,
                   Transport& transport, Handlers handlers)
    : options_(options),
      runtime_(runtime),
      metadata_(metadata),
      transport_(transport),
      handlers_(std::move(handlers)) {
  lifetime_.every(runtime, kTick, [this] { tick(); });
  runtime.after({}, [this] { tick(); });
}

std::string Election::mark(uint64_t term, uint64_t sequence) const {
  return fmt::format("{} {:x} {} {} {}", position(term, sequence), workers_, options_.address,
                     options_.name, options_.url);
}

void Election::tick() {
  std::erase_if(orphans_, [&](const auto& entry) {
    return runtime_.now() - entry.second.last_heard > kOrphanSilence;
  });
  probe_leader();
  if (in_flight_) return;
  if (term_ != 0) {
    if (runtime_.now() - last_write_ >= kBeatPeriod) confirm([] {});
    return;
  }
  in_flight_ = true;
  metadata_.transact({.read_prefixes = {kLeaderKey}},
                     [this](std::optional<TransactionOutcome> outcome) {
                       in_flight_ = false;
                       if (!outcome) {
                         // The leader may be cut off from etcd too, so its silence proves nothing.
                         seen_since_ = runtime_.now();
                         orphans_.clear();
                       } else if (const auto held = outcome->entries.find(kLeaderKey);
                                  held != outcome->entries.end()) {
                         observe(held->second);
                       } else {
                         observe(std::nullopt);
                       }
                     });
}

// Probes go on while a read of the key is waiting, since an etcd member may have died with the
// leader.
void Election::probe_leader() {
  if (term_ != 0 || !seen_ || seen_->empty() || runtime_.now() < probe_at_) return;
  probe_at_ = runtime_.now() + kProbeAfter;
  transport_.probe(Mark(*seen_).address, lifetime_.guard([this, probed = seen_](bool is_there) {
    if (seen_ == probed) leader_is_gone_ = !is_there;
  }));
}

void Election::observe(const std::optional<std::string>& held) {
  if (!held) return claim(held);
  // There is no need to wait for this coordinator's own earlier process, or for its own claim whose
  // answer was lost.
  const bool own = *held == last_claim_ ||
                   (!seen_ && held->ends_with(fmt::format(" {} {}", options_.name, options_.url)));
  if (Mark(*held).term != Mark(seen_.value_or("")).term) orphans_.clear();
  if (seen_ != held) {
    seen_ = held;
    seen_since_ = runtime_.now();
    probe_at_ = seen_since_ + kProbeAfter;
    leader_is_gone_ = false;
  }
  leader_url_ = held->substr(held->rfind(' ') + 1);
  note_leader(Mark(*held).address);
  const bool silent = runtime_.now() - seen_since_ >= kTakeoverSilence;
  if (own || leader_is_gone_ || silent || has_many_orphans(Mark(*held).workers)) claim(held);
}

void Election::note_leader(const Address& address) {
  if (leader_address_ == address) return;
  leader_address_ = address;
  options_.on_leader(address);
}

// A busy leader may answer so slowly that its workers call the standbys too. `unled` stays short
// then.
void Election::hear_orphan(const Address& worker, Duration unled) {
  const Instant now = runtime_.now();
  Orphan& orphan = orphans_.try_emplace(worker, Orphan{now}).first->second;
  orphan.since = std::max(orphan.since, now - unled);
  orphan.last_heard = now;
}

// The leader may count workers that cannot hear it, so half of its number is enough.
bool Election::has_many_orphans(size_t workers_led) const {
  const size_t orphans = std::ranges::count_if(orphans_, [](const auto& entry) {
    return entry.second.last_heard - entry.second.since >= kOrphanTime;
  });
  return 2 * orphans > workers_led;
}

void Election::claim(const std::optional<std::string>& held) {
  using Kind = Transaction::Condition::Kind;
  constexpr uint64_t kLongestLeap = 1 << 20;  // So that no heartbeat can use up the terms.
  const uint64_t last = Mark(held.value_or("")).term;
  const uint64_t term = std::clamp(highest_term_heard_, last, last + kLongestLeap) + 1;
  last_claim_ = mark(term, 0);
  in_flight_ = true;
  metadata_.transact(
      {Transaction::Condition{kLeaderKey, held ? Kind::kEquals : Kind::kAbsent, held.value_or("")},
       {{kLeaderKey, last_claim_}},
       {kDataPrefix}},
      [this, term](const std::optional<TransactionOutcome>& outcome) {
        in_flight_ = false;
        if (!outcome || !outcome->succeeded) return;
        runtime_.info("leading, in term {}", LogField("term", term));
        term_ = term;
        sequence_ = 0;
        leader_url_.clear();
        note_leader(options_.address);
        Entries entries;
        for (const auto& [key, value] : outcome->entries)
          entries[key.substr(kDataPrefix.size())] = value;
        record_sizes_.clear();
        record_bytes_ = 0;
        for (const auto& [key, value] : entries) count_record(key, value.size());
        handlers_.on_elected(entries);
      });
}

void Election::write(Writes writes, std::function<void()> done) {
  FERRY_ASSERT(term_ != 0 && writes.size() < Transaction::kMaxOperations);
  for (const auto& [key, value] : writes) count_record(key, value ? value->size() : 0);
  pending_.push_back({std::move(writes), std::move(done)});
  send_pending();
}

void Election::count_record(const std::string& key, uint64_t bytes) {
  record_bytes_ = record_bytes_ - record_sizes_[key] + bytes;
  record_sizes_[key] = bytes;
  if (bytes == 0) record_sizes_.erase(key);
}

void Election::resign() {
  if (term_ == 0) return;
  runtime_.warn("no longer leading: term {} is over", LogField("term", term_));
  term_ = 0;
  seen_since_ = runtime_.now();
  seen_ = "";
  pending_.clear();
  observers_.clear();
  handlers_.on_deposed();
}

// Group commit: all waiting writes go in one transaction, as far as etcd's limits allow.
void Election::send_pending() {
  if (in_flight_ || pending_.empty()) return;
  ++sequence_;
  Transaction transaction;
  transaction.condition = {kLeaderKey, Transaction::Condition::Kind::kSortsBefore,
                           position(term_, sequence_ + 1)};
  size_t count = 0;
  for (size_t bytes = 0; count < pending_.size(); ++count) {
    const Writes& writes = pending_[count].writes;
    for (const auto& [key, value] : writes) bytes += key.size() + (value ? value->size() : 0);
    const size_t operations = transaction.writes.size() + writes.size();
    if (count > 0 && (bytes > Transaction::kMaxBytes || operations >= Transaction::kMaxOperations))
      break;
    for (const auto& [key, value] : writes) transaction.writes[kDataPrefix + key] = value;
  }
  if (!transaction.writes.empty() || runtime_.now() - last_write_ >= kBeatPeriod) {
    transaction.writes[kLeaderKey] = mark(term_, sequence_);
    last_write_ = runtime_.now();
  }
  in_flight_ = true;
  last_asked_ = runtime_.now();
  send(transaction, count);
}

void Election::send(const Transaction& transaction, size_t count) {
  metadata_.transact(transaction, [this, transaction, count,
                                   term = term_](const std::optional<TransactionOutcome>& outcome) {
    if (!outcome && runtime_.now() - last_asked_ >= kResignationSilence) {
      resign();
      seen_.reset();  // If nobody has taken over, this one may claim again at once.
    }
    if (!outcome && term_ == term)
      return runtime_.after(50ms, [this, transaction, count, term] {
        if (term_ == term) return send(transaction, count);
        in_flight_ = false;
      });
    if (outcome && !outcome->succeeded) resign();
    for (size_t i = 0; i < count && term_ == term; ++i) {
      const std::function<void()> done = std::move(pending_.front().done);
      pending_.pop_front();
      done();
    }
    for (const std::function<void()>& observer : std::exchange(observers_, {})) observer();
    in_flight_ = false;
    send_pending();
  });
}

}  // namespace ferry
