#include "coordinator/recall/record_copier.h"

namespace ferry {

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
  handover_.meet(keepers);
  handover_.review(keepers);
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
  std::ranges::rotate(workers,
                      workers.begin() + static_cast<std::ptrdiff_t>(failures_ % workers.size()));
  const CopySet keepers = membership_.independent(workers, CopySet::kMost,
                                                  std::bind_front(&Recall::is_checked, &recall_));
  return {keepers.begin(), keepers.end()};
}

void RecordCopier::send() {
  if (is_sending_ || context_.history.uncopied().empty() || context_.runtime.now() < next_try_)
    return;
  const std::vector<WorkerNumber> keepers = choose_keepers();
  if (keepers.empty()) return;
  handover_.meet(keepers);
  const auto copies = std::make_shared<std::vector<pb::RecordCopy>>();
  for (const auto& entry : context_.history.uncopied()) copies->push_back(entry.second);
  std::ranges::stable_sort(*copies, {}, &pb::RecordCopy::serial);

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

}  // namespace ferry
