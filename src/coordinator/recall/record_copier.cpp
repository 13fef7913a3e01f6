#include "coordinator/recall/record_copier.h"

namespace ferry {
namespace {

// A drain must end though a disk cannot be read, and each change was sent to two other workers.
constexpr int kMostTries = 3;

}  // namespace

RecordCopier::RecordCopier(LeaderContext& context, const Membership& membership,
                           const Recall& recall)
    : context_(context), membership_(membership), recall_(recall) {
  context.history.on_uncopied = [this] { soon_.start(context_.runtime, {}, [this] { send(); }); };
}

void RecordCopier::when_copied(Runtime::Task done) {
  uint64_t newest = 0;
  for (const auto& entry : context_.history.uncopied()) newest = max(newest, entry.second.serial());
  if (newest == 0 || membership_.writable().empty()) return done();
  waiters_.push_back({newest, context_.runtime.now() + kLeastSilence, std::move(done)});
}

void RecordCopier::review() {
  const std::vector<WorkerNumber> keepers = choose_keepers();
  meet(keepers);
  hand_over(keepers);
  send();
  release_waiters();
}

// A key that has changed again has a later serial, so a waiter also waits for the batch under way.
void RecordCopier::release_waiters() {
  if (waiters_.empty()) return;
  uint64_t oldest = UINT64_MAX;
  for (const auto& entry : context_.history.uncopied()) oldest = min(oldest, entry.second.serial());
  while (!waiters_.empty() && ((!is_sending_ && waiters_.front().serial < oldest) ||
                               context_.runtime.now() >= waiters_.front().until)) {
    const Runtime::Task done = std::move(waiters_.front().done);
    waiters_.pop_front();
    done();
  }
}

// The lowest numbers are preferred, so that keepers change seldom. A new copy would hide the news
// on a worker that has not been checked.
std::vector<WorkerNumber> RecordCopier::choose_keepers() const {
  std::vector<WorkerNumber> workers = membership_.writable();
  if (workers.empty()) return {};
  std::rotate(workers.begin(),
              workers.begin() + static_cast<std::ptrdiff_t>(failures_ % workers.size()),
              workers.end());
  const CopySet keepers = membership_.independent(workers, CopySet::kMost,
                                                  std::bind_front(&Recall::is_checked, &recall_));
  return {keepers.begin(), keepers.end()};
}

void RecordCopier::send() {
  if (is_sending_ || context_.history.uncopied().empty() || context_.runtime.now() < next_try_)
    return;
  const std::vector<WorkerNumber> keepers = choose_keepers();
  if (keepers.empty()) return;
  meet(keepers);
  const auto copies =
      std::make_shared<std::vector<pb::RecordCopy>>(context_.history.dated_copies());

  is_sending_ = true;
  const auto awaited = std::make_shared<size_t>(keepers.size());
  const auto hear = [this, copies, awaited](bool has_all) {
    if (*awaited == 0 || (!has_all && --*awaited > 0)) return;
    *awaited = 0;
    is_sending_ = false;
    if (!has_all) {
      ++failures_;
      next_try_ = context_.runtime.now() + kUpkeepPeriod;
      return;
    }
    for (const pb::RecordCopy& copy : *copies) context_.history.note_copied(copy);
    release_waiters();
    send();
  };
  for (const WorkerNumber keeper : keepers) recall_.give(keeper, copies, hear);
}

// Call it before anything is sent to these keepers.
void RecordCopier::meet(const std::vector<WorkerNumber>& keepers) {
  for (const WorkerNumber keeper : keepers) {
    const uint32_t session = membership_[keeper].record.session();
    if (met_[keeper] == session) continue;
    met_[keeper] = session;
    is_due_ |= std::ranges::any_of(membership_.up(), [&](WorkerNumber other) {
      return recall_.newest_on(other) > recall_.newest_on(keeper);
    });
  }
}

void RecordCopier::hand_over(const std::vector<WorkerNumber>& keepers) {
  const std::vector<WorkerNumber>& leaving = membership_.leaving();
  std::erase_if(relieved_, [&](WorkerNumber one) { return std::ranges::count(leaving, one) == 0; });
  std::vector<WorkerNumber> leavers = leaving;
  std::erase_if(leavers, [&](WorkerNumber worker) { return !relies_on(worker); });
  if ((!is_due_ && leavers.empty()) || round_ || keepers.empty() ||
      context_.runtime.now() < next_round_)
    return;
  is_due_ = false;
  round_ = {keepers, leavers, membership_.up()};
  std::erase_if(round_->unread, [&](WorkerNumber one) { return recall_.newest_on(one) == 0; });
  read_next();
}

void RecordCopier::read_next() {
  if (round_->unread.empty()) return give_what_is_lacking();
  const WorkerNumber worker = round_->unread.back();
  round_->unread.pop_back();
  const auto take = [this, worker](const pb::RecordCopy& copy) {
    if (!context_.history.has(copy.serial())) return;  // That is left to Recall.
    Entry& entry = round_->by_subject[subject_of(copy)];
    entry.copies.add(copy);
    if (std::ranges::count(round_->keepers, worker) > 0)
      entry.serials_on[worker].insert(copy.serial());
  };
  recall_.read(membership_[worker].record.address(), take, [this](bool has_all) {
    round_->has_failed |= !has_all;
    read_next();
  });
}

void RecordCopier::give_what_is_lacking() {
  std::multimap<uint64_t, Entry*> by_serial;
  for (auto& [subject, entry] : round_->by_subject)
    by_serial.emplace(entry.copies.newest().serial(), &entry);
  const Runtime::Task done = countdown(round_->keepers.size() + 1, [this] { end_round(); });
  for (const WorkerNumber keeper : round_->keepers) {
    const auto copies = std::make_shared<std::vector<pb::RecordCopy>>();
    for (const auto& [serial, entry] : by_serial) {
      if (!copies->empty() || !entry->serials_on[keeper].contains(serial))
        copies->push_back(entry->copies.newest());
    }
    recall_.give(keeper, copies, [this, done](bool has_all) {
      round_->has_failed |= !has_all;
      done();
    });
  }
  done();
}

void RecordCopier::end_round() {
  if (round_->has_failed && ++failed_rounds_ < kMostTries) {
    is_due_ = true;
  } else {
    failed_rounds_ = 0;
    relieved_.insert(round_->leavers.begin(), round_->leavers.end());
  }
  round_.reset();
  next_round_ = context_.runtime.now() + kCostlyPeriod;
}

}  // namespace ferry
