#pragma once

#include "protocol/wire/ray_batch.h"
#include "protocol/wire/ray_record.h"

namespace ferry {

// A list of runs, each with its destination. Their records lie end to end in one buffer.
class RunBuffer {
 public:
  // Append a run's records to this, and then call `end_run`.
  Bytes& records() { return records_; }
  void end_run(WorkerNumber to, const Ticket& ticket, RunKind kind) {
    labels_.push_back({ticket, to, kind, static_cast<uint32_t>(records_.size())});
  }

  // Calls `visit(to, run)`.
  template <typename Visit>
  void for_each_run(Visit visit) const {
    uint32_t start = 0;
    for (const Label& label : labels_) {
      visit(label.to, Run{label.ticket, label.kind, {records_.data() + start, label.end - start}});
      start = label.end;
    }
  }

 private:
  struct Label {
    Ticket ticket;
    WorkerNumber to;
    RunKind kind;
    uint32_t end;
  };

  Bytes records_;
  std::vector<Label> labels_;
};

// Collects a turn's output, for any attempts in any order, and sorts it into few runs. Each attempt
// gets one run of results, and one run of rays for each destination. On a big farm most attempts
// have only a ray or two in a turn, so nothing is allocated for each attempt or run.
//
// The run of results is sent even if it is empty. A path may hop a thousand times with nothing to
// show, and its home could not otherwise tell that from a loss.
class TraceOutbox {
 public:
  using Attempt = uint32_t;  // An index that stands for a ticket until `take` or `clear`.

  explicit TraceOutbox(const Shot& shot) : has_clamp_(shot.clamp != 0), merger_(shot) {}

  Attempt enter(const Ticket& ticket);
  const Ticket& ticket(Attempt attempt) const { return accounts_[attempt].ticket; }

  // Returns the credit of a ray that has ended. None takes no room, for a path may cross thousands
  // of panes in one turn.
  void add_credit(Attempt attempt, Pixel pixel, uint32_t credit) {
    if (credit == 0) return;
    Account& account = accounts_[attempt];
    if (account.last_credit != kNoEntry && credits_[account.last_credit].pixel == pixel) {
      credits_[account.last_credit].value += credit;
    } else {
      link(credits_, account.last_credit, pixel, credit);
    }
  }
  void add_light(Attempt attempt, Pixel pixel, const Contribution& light) {
    if (light.color != Rgb{}) link(lights_, accounts_[attempt].last_light, pixel, light);
  }
  void add_first_hit(Attempt attempt, Pixel pixel, const FirstHit& hit) {
    link(first_hits_, accounts_[attempt].last_first_hit, pixel, hit);
  }
  // For every ray that comes into the turn or leaves it unfinished; `forward` does it too. The rest
  // of its sample's indirect light is then in another turn, if it can have any.
  void note_crossing(Attempt attempt, const auto& ray) {
    if (has_clamp_ && ray.may_share_indirect_light())
      link(splits_, accounts_[attempt].last_split, ray.key.pixel, ray.key.sample);
  }
  void report_lost(Attempt attempt) { accounts_[attempt].is_lost = true; }
  // The rest are the arguments of RayRecord::write. If `to` is kNoWorker, the attempt is reported
  // lost.
  void forward(Attempt attempt, WorkerNumber to, const auto& ray, const auto&... search) {
    note_crossing(attempt, ray);
    if (to == kNoWorker) return report_lost(attempt);
    const auto start = static_cast<uint32_t>(leaving_.size());
    RayRecord::write(leaving_, ray, search...);
    departures_.push_back(
        {uint64_t{to} << 32 | attempt, start, static_cast<uint32_t>(leaving_.size()) - start});
  }

  size_t memory() const {
    return allocated_bytes(accounts_, credits_, lights_, first_hits_, splits_, leaving_,
                           departures_) +
           merger_.memory();
  }
  size_t forwarded() const { return departures_.size(); }
  // How many lights, credits and rays it holds.
  size_t size() const { return lights_.size() + credits_.size() + departures_.size(); }
  RunBuffer take();
  void clear();

 private:
  static constexpr uint32_t kNoEntry = ~0U;

  struct Account {
    Ticket ticket;
    bool is_lost = false;
    uint32_t last_credit = kNoEntry;
    uint32_t last_light = kNoEntry;
    uint32_t last_first_hit = kNoEntry;
    uint32_t last_split = kNoEntry;
  };
  template <typename Value>
  struct Entry {
    Pixel pixel;
    Value value;
    uint32_t previous;  // The same attempt's previous entry.
  };
  struct Departure {
    uint64_t run;  // The destination in the high half, and the attempt in the low half.
    uint32_t start;
    uint32_t bytes;
  };

  template <typename Value>
  static void link(std::vector<Entry<Value>>& entries, uint32_t& last, Pixel pixel, Value value) {
    entries.push_back({pixel, value, last});
    last = static_cast<uint32_t>(entries.size() - 1);
  }
  void write_rays(RunBuffer& runs);
  void write_results(const Account& account, RunBuffer& runs);

  std::vector<Account> accounts_;
  // A cache from a ticket's hash to its index. A collision only opens a second account.
  std::array<Attempt, 4096> recent_{};
  std::vector<Entry<uint32_t>> credits_;
  std::vector<Entry<Contribution>> lights_;
  std::vector<Entry<FirstHit>> first_hits_;
  std::vector<Entry<uint16_t>> splits_;  // Their values are samples.
  Bytes leaving_;
  std::vector<Departure> departures_;
  const bool has_clamp_;
  ResultMerger merger_;
};

}  // namespace ferry
