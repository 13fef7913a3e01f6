#include "coordinator/recall/handover.h"

namespace ferry {
namespace {

// A drain must end though a disk cannot be read, and each change was sent to two other workers.
constexpr int kMostTries = 3;

}  // namespace

void Handover::meet(const std::vector<WorkerNumber>& keepers) {
  for (const WorkerNumber keeper : keepers) {
    const uint32_t session = membership_[keeper].record.session();
    if (met_[keeper] == session) continue;
    met_[keeper] = session;
    is_due_ |= std::ranges::any_of(membership_.up(), [&](WorkerNumber other) {
      return recall_.newest_on(other) > recall_.newest_on(keeper);
    });
  }
}

void Handover::review(const std::vector<WorkerNumber>& keepers) {
  const std::vector<WorkerNumber>& leaving = membership_.leaving();
  std::erase_if(relieved_, [&](WorkerNumber one) { return std::ranges::count(leaving, one) == 0; });
  std::vector<WorkerNumber> leavers = leaving;
  std::erase_if(leavers, [&](WorkerNumber worker) { return !relies_on(worker); });
  if ((!is_due_ && leavers.empty()) || round_ || keepers.empty() ||
      context_.runtime.now() < next_try_)
    return;
  is_due_ = false;
  round_ = {keepers, leavers, membership_.up()};
  std::erase_if(round_->unread, [&](WorkerNumber one) { return recall_.newest_on(one) == 0; });
  read();
}

void Handover::read() {
  if (round_->unread.empty()) return send_all();
  const WorkerNumber worker = round_->unread.back();
  round_->unread.pop_back();
  recall_.read(worker, std::bind_front(&Handover::take, this, worker), [this](bool has_all) {
    round_->has_failed |= !has_all;
    read();
  });
}

// What etcd has forgotten is left to Recall.
void Handover::take(WorkerNumber worker, const pb::RecordCopy& copy) {
  if (!context_.history.has(copy.serial())) return;
  Entry& entry = round_->by_subject[subject_of(copy)];
  if (copy.serial() > entry.copy.serial()) entry = {copy};
  if (copy.serial() == entry.copy.serial()) entry.holders.insert(worker);
}

void Handover::send_all() {
  std::multimap<uint64_t, const Entry*> by_serial;
  for (const auto& [subject, entry] : round_->by_subject)
    by_serial.emplace(entry.copy.serial(), &entry);
  const Runtime::Task done = countdown(round_->keepers.size() + 1, [this] { finish(); });
  for (const WorkerNumber keeper : round_->keepers) {
    const auto copies = std::make_shared<std::vector<pb::RecordCopy>>();
    for (const auto& [serial, entry] : by_serial) {
      if (!copies->empty() || !entry->holders.contains(keeper)) copies->push_back(entry->copy);
    }
    recall_.give(keeper, copies, [this, done](bool has_all) {
      round_->has_failed |= !has_all;
      done();
    });
  }
  done();
}

void Handover::finish() {
  if (round_->has_failed && ++failures_ < kMostTries) {
    is_due_ = true;
  } else {
    failures_ = 0;
    relieved_.insert(round_->leavers.begin(), round_->leavers.end());
  }
  round_.reset();
  next_try_ = context_.runtime.now() + kCostlyPeriod;
}

}  // namespace ferry
