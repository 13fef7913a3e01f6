#include "coordinator/backup/backup_check.h"

#include <fmt/format.h>

namespace ferry {
namespace {

constexpr size_t kMostBackupReaders = 5;

}  // namespace

// One round of calls to the readers.
struct BackupCheck::Poll {
  ObjectStore::Entry backup;
  Instant until;  // No further round begins after this.
  Verdict verdict;
  size_t unanswered = 0;
  size_t finders = 0;
  std::vector<std::string> missers;
  std::string failure = "no worker is up, and no other coordinator; start one of either";

  bool has_passed() const { return finders > 0 && finders >= missers.size() + unanswered; }
};

void BackupCheck::hear(const pb::TakeRoll& roll) {
  if (!roll.standby().empty() && standbys_.size() < kMostBackupReaders)
    standbys_.insert(roll.standby());
}

void BackupCheck::check(const ObjectStore::Entry& backup, Verdict verdict) {
  ask(backup, context_.runtime.now() + kLeastSilence, verdict);
}

// The workers are drawn at random, from those that are able to read if there are any.
std::map<Address, std::string> BackupCheck::choose_readers() {
  std::map<Address, std::string> readers;
  std::vector<WorkerNumber> workers = membership_.up();
  const auto cannot_read = [&](WorkerNumber one) { return membership_[one].cannot_read_store; };
  if (workers.empty()) {
    for (const Address& standby : standbys_) readers[standby] = "the coordinator at " + standby;
  } else if (!std::ranges::all_of(workers, cannot_read)) {
    std::erase_if(workers, cannot_read);
  }
  for (; !workers.empty() && readers.size() < kMostBackupReaders; workers.pop_back()) {
    std::swap(workers.back(), workers[context_.runtime.random() % workers.size()]);
    const pb::WorkerRecord& record = membership_[workers.back()].record;
    readers[record.address()] = record.name();
  }
  return readers;
}

void BackupCheck::ask(const ObjectStore::Entry& backup, Instant until, const Verdict& verdict) {
  const std::map<Address, std::string> readers = choose_readers();
  const auto poll = std::make_shared<Poll>(Poll{backup, until, verdict, readers.size()});
  if (readers.empty()) return conclude(*poll);
  pb::Request request;
  request.mutable_read_backup()->set_store(context_.farm.store());
  request.mutable_read_backup()->set_key(backup.key);
  request.mutable_read_backup()->set_bytes(backup.bytes);
  for (const auto& reader : readers) {
    const auto count = [this, poll, name = reader.second](const pb::Response& response) {
      if (poll->has_passed()) return;
      --poll->unanswered;
      if (response.error().empty()) {
        ++poll->finders;
      } else if (response.lacks_backup()) {
        poll->missers.push_back(name);
      } else {
        poll->failure = fmt::format("{:.500} (says {})", response.error(), name);
      }
      if (poll->has_passed() || poll->unanswered == 0) conclude(*poll);
    };
    context_.endpoint.call(reader.first, request, kMostSilence, lifetime_.guard(count));
  }
}

void BackupCheck::conclude(const Poll& poll) {
  if (poll.has_passed()) return poll.verdict("");
  if (context_.runtime.now() < poll.until) {
    return context_.runtime.after(kCostlyPeriod / 2, lifetime_.guard([this, poll] {
      ask(poll.backup, poll.until, poll.verdict);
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
