#pragma once

#include "protocol/wire/ray_batch.h"
#include "protocol/wire/ray_record.h"

namespace ferry {

// Runs, and whom they are for. Their records lie end to end in one buffer.
class RunBuffer {
 public:
  // The next run's records are to be appended to this.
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

// Takes what a turn gives, for any attempts in any order, and sorts it into few runs: for each
// attempt, one of results and one of rays for each worker. On a big farm most attempts have only a
// ray or two in a turn, so nothing here is allocated for an attempt or a run.
class TraceOutbox {
 public:
  using Attempt = uint32_t;  // Stands for a ticket, until the bag is emptied.

  explicit TraceOutbox(const Shot& shot) : merger_(shot) {}

  Attempt enter(const Ticket& ticket);
  const Ticket& ticket(Attempt attempt) const { return accounts_[attempt].ticket; }

  // For one ray that has ended.
  void add_credit(Attempt attempt, Pixel pixel, uint32_t credit) {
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
  void report_lost(Attempt attempt) { accounts_[attempt].is_lost = true; }
  // `ray` is what RayRecord::write takes. One that is for no worker loses its attempt.
  template <typename... Ray>
  void forward(Attempt attempt, WorkerNumber to, const Ray&... ray) {
    if (to == kNoWorker) return report_lost(attempt);
    const auto start = static_cast<uint32_t>(leaving_.size());
    RayRecord::write(leaving_, ray...);
    drainer_.push_back(
        {uint64_t{to} << 32 | attempt, start, static_cast<uint32_t>(leaving_.size()) - start});
  }

  size_t forwarded() const { return drainer_.size(); }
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
  };
  template <typename Value>
  struct Entry {
    Pixel pixel;
    Value value;
    uint32_t previous;  // Of the same attempt.
  };
  struct Departure {
    uint64_t run;  // The worker, and below it the attempt.
    uint32_t start;
    uint32_t bytes;
  };

  template <typename Value>
  static void link(std::vector<Entry<Value>>& entries, uint32_t& last, Pixel pixel, Value value) {
    entries.push_back({pixel, value, last});
    last = static_cast<uint32_t>(entries.size() - 1);
  }
  void post_rays(RunBuffer& post);
  void post_results(const Account& account, RunBuffer& post);

  std::vector<Account> accounts_;
  // By a hash of the ticket. A collision only opens a second account.
  std::array<Attempt, 4096> recent_{};
  std::vector<Entry<uint32_t>> credits_;
  std::vector<Entry<Contribution>> lights_;
  std::vector<Entry<FirstHit>> first_hits_;
  Bytes leaving_;
  std::vector<Departure> drainer_;
  ResultMerger merger_;
};

}  // namespace ferry
