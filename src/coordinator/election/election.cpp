#include "coordinator/election/election.h"

#include <algorithm>

#include "base/units.h"

namespace ferry {
namespace {

const std::string kLeaderKey = "/ferry/leader";

constexpr Duration kTick = 100ms;
// The most that a slow etcd adds to the limits on a leader's silence.
constexpr Duration kMostSlack = 20s;
constexpr Duration kRetryPause = 50ms;

constexpr uint64_t kBytesParsedInASecond = 10 * kMegabyte;
// etcd limits a read by its keys, so a page's length is steered toward a size.
constexpr size_t kLongestPage = 256;
constexpr size_t kShortestPage = 4;
constexpr uint64_t kPageBytes = 4 * kMegabyte;

constexpr int64_t kMeanTransactionBytes = 16 * kKilobyte;
constexpr int64_t kMostAllowance = 32 * kMegabyte;
// Below this the allowance is built up again, and no write is made at leisure.
constexpr int64_t kLowAllowance = kMostAllowance / 2;
constexpr uint64_t kLeisurelyBytesAtOnce = 64 * kKilobyte;

// The key still has the write numbered `written`, and is not past `sequence`.
Transaction::Condition fence(uint64_t term, uint64_t written, uint64_t sequence) {
  return {kLeaderKey, Transaction::Condition::Kind::kSortsBefore,
          Mark::position(term, sequence + 1), Mark::position(term, written)};
}

size_t bytes_in(const Election::Writes& writes) {
  size_t bytes = 0;
  for (const auto& [key, value] : writes) bytes += key.size() + (value ? value->size() : 0);
  return bytes;
}

}  // namespace

Election::Election(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata,
                   Transport& transport, Handlers handlers)
    : options_(options),
      runtime_(runtime),
      metadata_(metadata),
      transport_(transport),
      handlers_(std::move(handlers)),
      rivalry_(runtime, handlers_.examine),
      page_length_(kLongestPage),
      allowance_(kMostAllowance) {
  lifetime_.every(runtime, kTick, [this] { tick(); });
  runtime.after({}, [this] { tick(); });
}

std::string Election::mark(uint64_t term, uint64_t sequence, Duration grace) const {
  const Mark own{.term = term,
                 .sequence = sequence,
                 .workers = workers_,
                 .address = options_.address,
                 .grace = grace,
                 .workers_in_touch = workers_in_touch_,
                 .requests = requests_,
                 .lacks_the_store = handlers_.lacks_the_store(),
                 .is_a_new_process = claims_ == 1};
  return fmt::format("{} {} {}", own.text(), options_.name, options_.url);
}

Duration Election::slack() const { return std::min(2 * slowest_lately_, kMostSlack); }

Duration Election::grace() const {
  if (workers_ != Mark::kUncounted) return slack();
  return slack() + 1s * static_cast<int64_t>(record_bytes_ / kBytesParsedInASecond);
}

bool Election::is_in_doubt() const {
  return in_flight_ && runtime_.now() - last_asked_ >= kDoubtSilence + slack();
}

void Election::transact(Transaction transaction, Metadata::Done done) {
  in_flight_ = true;
  metadata_.transact(std::move(transaction), [this, done = std::move(done), asked = runtime_.now()](
                                                 std::optional<TransactionOutcome> outcome) {
    if (outcome) slowest_lately_ = std::max(runtime_.now() - asked, slowest_lately_ * 9 / 10);
    done(std::move(outcome));
  });
}

void Election::tick() {
  probe_leader();
  run_leisurely_tasks();
  if (in_flight_) return;
  if (term_ != 0) {
    if (runtime_.now() - last_write_ >= kLeaderBeat) confirm([] {});
    return;
  }
  transact({.read_prefixes = {kLeaderKey}}, [this](std::optional<TransactionOutcome> outcome) {
    in_flight_ = false;
    if (!outcome) {
      // The leader may be cut off from etcd too, so its silence proves nothing.
      seen_since_ = runtime_.now();
      rivalry_.acquit();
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
  transport_.probe(Mark::parse(*seen_).address,
                   lifetime_.guard([this, probed = seen_](bool is_there) {
                     if (seen_ == probed) leader_is_gone_ = !is_there;
                   }));
}

void Election::observe(const std::optional<std::string>& held) {
  if (!held) return claim(held);
  // There is no need to wait for this coordinator's own earlier process, or for its own claim whose
  // answer was lost.
  const bool own = *held == last_claim_ ||
                   (!seen_ && held->ends_with(fmt::format(" {} {}", options_.name, options_.url)));
  const Mark leader = Mark::parse(*held);
  if (seen_ != held) {
    seen_ = held;
    seen_since_ = runtime_.now();
    // Probes go out on ticks, and this answer has come just after one, so take the nearest tick.
    probe_at_ = seen_since_ + kProbeAfter - kTick / 2;
    leader_is_gone_ = false;
  }
  leader_url_ = held->substr(held->rfind(' ') + 1);
  note_leader(leader.address);
  const bool silent =
      runtime_.now() - seen_since_ >= kTakeoverSilence + std::max(slack(), leader.grace);
  const char* const fault = rivalry_.judge(leader);
  if (own || leader_is_gone_ || silent) return claim(held);
  if (fault == nullptr) return;
  runtime_.warn("taking over, since {}", fault);
  claim(held);
}

void Election::note_leader(const Address& address) {
  if (leader_address_ == address) return;
  leader_address_ = address;
  options_.on_leader(address);
}

void Election::hear_client() {
  ++requests_;
  if (term_ == 0) rivalry_.hear_client();
}

// A claim whose answer was lost is taken up under the same term, in which nobody has led.
void Election::claim(const std::optional<std::string>& held) {
  using Kind = Transaction::Condition::Kind;
  uint64_t term = Mark::parse(last_claim_).term;
  if (held != last_claim_) {
    constexpr uint64_t kLongestLeap = 1 << 20;  // So that no heartbeat can use up the terms.
    const uint64_t last = Mark::parse(held.value_or("")).term;
    term = std::clamp(highest_term_heard_, last, last + kLongestLeap) + 1;
    workers_ = Mark::kUncounted;
    ++claims_;
    last_claim_ = mark(term, 0, {});
  }
  sequence_ = 0;
  loaded_.clear();
  record_sizes_.clear();
  record_bytes_ = 0;
  read_page(term, {Transaction::Condition{kLeaderKey, held ? Kind::kEquals : Kind::kAbsent,
                                          held.value_or("")},
                   {{kLeaderKey, last_claim_}}});
}

// Since the claim no other coordinator can have written a record, so the pages fit together.
void Election::read_page(uint64_t term, Transaction transaction) {
  transaction.read_prefixes = {kDataPrefix};
  if (!loaded_.empty()) transaction.read_after = kDataPrefix + loaded_.rbegin()->first;
  transaction.read_limit = page_length_;
  transact(transaction, [this, term, transaction](std::optional<TransactionOutcome> outcome) {
    if (outcome && outcome->succeeded) return take_page(term, std::move(outcome->entries));
    if (!outcome) page_length_ = std::max(page_length_ / 2, kShortestPage);
    if (!outcome && sequence_ > 0 && runtime_.now() - last_asked_ < kResignationSilence + slack()) {
      return runtime_.after(kRetryPause,
                            [this, term, transaction] { read_page(term, transaction); });
    }
    if (sequence_ > 0) seen_.reset();
    loaded_.clear();
    in_flight_ = false;
  });
}

void Election::take_page(uint64_t term, Entries page) {
  const uint64_t bytes_before = record_bytes_;
  for (auto& [key, value] : page) {
    const std::string name = key.substr(strlen(kDataPrefix));
    count_record(name, value.size());
    loaded_[name] = std::move(value);
  }
  const bool is_last = page.size() < page_length_;
  const uint64_t fitting = page_length_ * kPageBytes / (record_bytes_ - bytes_before + 1);
  page_length_ = std::clamp<size_t>(fitting, kShortestPage, kLongestPage);
  // The next transaction would publish the grace for this page only after it had been parsed.
  if (is_last && record_bytes_ / kBytesParsedInASecond <= bytes_before / kBytesParsedInASecond)
    return begin_term(term);
  ++sequence_;
  last_asked_ = runtime_.now();
  read_page(term, {fence(term, sequence_ - 1, sequence_),
                   {{kLeaderKey, mark(term, sequence_, grace())}}});
}

void Election::begin_term(uint64_t term) {
  runtime_.info("leading, in term {}", LogField("term", term));
  in_flight_ = false;
  term_ = term;
  written_ = sequence_;
  last_claim_.clear();
  rivalry_.note_victory();
  leader_url_.clear();
  note_leader(options_.address);
  handlers_.on_elected(std::exchange(loaded_, {}));
}

void Election::write(Writes writes, std::function<void()> done) {
  FERRY_ASSERT(term_ != 0 && writes.size() < Transaction::kMaxOperations);
  for (const auto& [key, value] : writes) count_record(key, value ? value->size() : 0);
  pending_.push_back({std::move(writes), std::move(done)});
  send_pending();
}

void Election::run_leisurely_tasks() {
  const auto has_leisure = [this] {
    size_t waiting = 0;
    for (const Pending& pending : pending_) waiting += bytes_in(pending.writes);
    return waiting < kLeisurelyBytesAtOnce && allowance_ >= kLowAllowance;
  };
  while (!leisurely_.empty() && has_leisure()) {
    const Runtime::Task task = std::move(leisurely_.front());
    leisurely_.pop_front();
    task();
  }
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
  leisurely_.clear();
  observers_.clear();
  handlers_.on_deposed();
}

void Election::start_over() {
  resign();
  seen_.reset();
}

// Group commit: all waiting writes go in one transaction, as far as etcd's limits allow.
void Election::send_pending() {
  const bool is_low = allowance_ < kLowAllowance;
  if (in_flight_ || term_ == 0 || (pending_.empty() && !is_low)) return;
  ++sequence_;
  Transaction transaction{fence(term_, written_, sequence_)};
  size_t count = 0;
  for (size_t bytes = 0; count < pending_.size(); ++count) {
    const Writes& writes = pending_[count].writes;
    bytes += bytes_in(writes);
    if (bytes > 0 && allowance_ < 0) break;
    const size_t operations = transaction.writes.size() + writes.size();
    if (count > 0 && (bytes > Transaction::kMaxBytes || operations >= Transaction::kMaxOperations))
      break;
    for (const auto& [key, value] : writes) transaction.writes[kDataPrefix + key] = value;
  }
  if (!transaction.writes.empty() || is_low || runtime_.now() - last_write_ >= kLeaderBeat) {
    transaction.writes[kLeaderKey] = mark(term_, sequence_, grace());
    written_ = sequence_;
    last_write_ = runtime_.now();
    const auto bytes = static_cast<int64_t>(transaction.written_bytes());
    allowance_ = std::min(allowance_ + kMeanTransactionBytes - bytes, kMostAllowance);
  }
  last_asked_ = runtime_.now();
  send(transaction, count);
}

void Election::send(const Transaction& transaction, size_t count) {
  transact(transaction, [this, transaction, count,
                         term = term_](const std::optional<TransactionOutcome>& outcome) {
    if (!outcome && runtime_.now() - last_asked_ >= kResignationSilence + slack()) start_over();
    if (!outcome && term_ == term)
      return runtime_.after(kRetryPause, [this, transaction, count, term] {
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
