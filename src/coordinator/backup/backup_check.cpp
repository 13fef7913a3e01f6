#include "coordinator/backup/backup_check.h"

#include <fmt/format.h>

#include "coordinator/stored/store_probe.h"

namespace ferry {
namespace {

constexpr size_t kMostBackupReaders = 5;

}  // namespace

// One round of calls to the readers.
struct BackupCheck::Poll {
  struct Votes {
    size_t asked = 0;
    size_t found = 0;
    size_t missed = 0;
    size_t failed = 0;

    size_t may_miss() const { return asked - found - failed; }
    bool are_in() const { return may_miss() == missed; }
  };

  ObjectStore::Entry backup;
  Readers ahead;
  Instant until;  // No further round begins after this.
  Verdict verdict;
  Votes workers;
  Votes standbys;
  Votes those_ahead;
  std::set<std::string> missers;
  std::string failure = "no worker is up, and no other coordinator; start one of either";

  bool has_passed() const {
    return (workers.asked > 0 ? workers : standbys).found > 0 && standbys.may_miss() == 0 &&
           those_ahead.may_miss() == 0 &&
           workers.may_miss() <= (standbys.found > 0 ? workers.found : 0);
  }
  bool is_over() const {
    return has_passed() || (workers.are_in() && standbys.are_in() && those_ahead.are_in());
  }
};

void BackupCheck::hear(const pb::TakeRoll& roll) {
  const Instant now = context_.runtime.now();
  std::erase_if(standbys_, [&](const auto& entry) { return now - entry.second >= kMostSilence; });
  if (!roll.standby().empty() &&
      (standbys_.size() < kMostBackupReaders || standbys_.contains(roll.standby())))
    standbys_[roll.standby()] = now;
}

// A new leader first gives the standbys time to be heard.
void BackupCheck::check(const ObjectStore::Entry& backup, Verdict verdict) {
  if (!standbys_.empty() || context_.runtime.now() - elected_at_ >= kReportingTime) {
    return compare_probes([this, backup, verdict](const Readers& ahead) {
      ask(backup, ahead, context_.runtime.now() + kLeastSilence, verdict);
    });
  }
  context_.runtime.after(kUpkeepPeriod,
                         lifetime_.guard([this, backup, verdict] { check(backup, verdict); }));
}

void BackupCheck::compare_probes(const std::function<void(Readers)>& then) {
  std::vector<WorkerNumber> workers = membership_.up();
  std::erase_if(workers, [&](WorkerNumber one) { return membership_[one].cannot_read_store; });
  const auto ahead = std::make_shared<Readers>();
  const Runtime::Task count_one = countdown(workers.size() + 1, [ahead, then] { then(*ahead); });
  pb::Request request;
  request.mutable_read_backup()->set_store(context_.farm.store());
  request.mutable_read_backup()->set_key(context_.store.keys().probe());
  for (const WorkerNumber worker : workers) {
    const pb::WorkerRecord& record = membership_[worker].record;
    const auto hear = [this, record, ahead, count_one](const pb::Response& probe) {
      if (ahead->size() < kMostBackupReaders &&
          StoreProbe::is_ahead(probe.data(), context_.store.probe))
        (*ahead)[record.address()] = record.name();
      count_one();
    };
    context_.endpoint.call(record.address(), request, context_.store.link().patience(kCallTimeout),
                           lifetime_.guard(hear));
  }
  count_one();
}

// The workers are drawn at random, from those that are able to read if there are any.
BackupCheck::Readers BackupCheck::choose_workers() {
  Readers readers;
  std::vector<WorkerNumber> workers = membership_.up();
  const auto cannot_read = [&](WorkerNumber one) { return membership_[one].cannot_read_store; };
  if (!std::ranges::all_of(workers, cannot_read)) std::erase_if(workers, cannot_read);
  for (; !workers.empty() && readers.size() < kMostBackupReaders; workers.pop_back()) {
    std::swap(workers.back(), workers[context_.runtime.random() % workers.size()]);
    const pb::WorkerRecord& record = membership_[workers.back()].record;
    readers[record.address()] = record.name();
  }
  return readers;
}

BackupCheck::Readers BackupCheck::choose_standbys() const {
  Readers readers;
  for (const auto& [address, last_heard] : standbys_) {
    if (context_.runtime.now() - last_heard < kLeastSilence)
      readers[address] = "the coordinator at " + address;
  }
  return readers;
}

void BackupCheck::ask(const ObjectStore::Entry& backup, const Readers& ahead, Instant until,
                      const Verdict& verdict) {
  const Readers workers = choose_workers();
  const Readers standbys = choose_standbys();
  const auto poll = std::make_shared<Poll>(
      Poll{backup, ahead, until, verdict, {workers.size()}, {standbys.size()}, {ahead.size()}});
  if (poll->is_over()) return conclude(*poll);
  pb::Request request;
  request.mutable_read_backup()->set_store(context_.farm.store());
  request.mutable_read_backup()->set_key(backup.key);
  request.mutable_read_backup()->set_bytes(backup.bytes);
  const auto call = [&](const Address& address, const std::string& name, Poll::Votes* votes) {
    const auto count = [this, poll, name, votes](const pb::Response& response) {
      if (poll->is_over()) return;
      if (response.error().empty()) {
        ++votes->found;
      } else if (response.lacks_backup()) {
        ++votes->missed;
        poll->missers.insert(name);
      } else {
        ++votes->failed;
        poll->failure = fmt::format("{:.500} (says {})", response.error(), name);
      }
      if (poll->is_over()) conclude(*poll);
    };
    context_.endpoint.call(address, request, kMostSilence, lifetime_.guard(count));
  };
  for (const auto& [address, name] : workers) call(address, name, &poll->workers);
  for (const auto& [address, name] : standbys) call(address, name, &poll->standbys);
  for (const auto& [address, name] : ahead) call(address, name, &poll->those_ahead);
}

void BackupCheck::conclude(const Poll& poll) {
  if (poll.has_passed()) return poll.verdict("");
  if (context_.runtime.now() < poll.until) {
    return context_.runtime.after(kCostlyPeriod / 2, lifetime_.guard([this, poll] {
      ask(poll.backup, poll.ahead, poll.until, poll.verdict);
    }));
  }
  if (poll.missers.empty())
    return poll.verdict("another node must read it, and none can: " + poll.failure);
  poll.verdict(fmt::format(
      "{} has it in its store, but {} cannot find it, so one of them has a former copy of the "
      "store; give every node the same mount or AWS_ENDPOINT_URL",
      context_.options.name, fmt::join(poll.missers, ", ")));
}

}  // namespace ferry
