#include "coordinator/recall/record_copier.h"

namespace ferry {
namespace {

constexpr size_t kKeepers = 3;
constexpr Duration kPatience = 3s;
constexpr Duration kRetryPause = 200ms;
constexpr size_t kBytesAtOnce = 256 * kKilobyte;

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
  waiters_.push_back({newest, context_.runtime.now() + kPatience, std::move(done)});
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

// A new copy would hide the news on a worker that has not been checked.
std::vector<WorkerNumber> RecordCopier::choose_keepers() const {
  const std::vector<WorkerNumber>& writable = membership_.writable();
  std::vector<WorkerNumber> keepers;
  for (const bool wants_apart : {true, false}) {
    for (size_t i = 0; i < writable.size() && keepers.size() < kKeepers; ++i) {
      const WorkerNumber worker = writable[(i + failures_) % writable.size()];
      const auto suits = [&](WorkerNumber other) {
        return wants_apart ? membership_.are_apart(worker, other) : worker != other;
      };
      if (recall_.is_checked(worker) && std::ranges::all_of(keepers, suits))
        keepers.push_back(worker);
    }
  }
  return keepers;
}

// The oldest changes go first, and each goes whole.
void RecordCopier::send() {
  if (is_sending_ || context_.history.uncopied().empty() || context_.runtime.now() < next_try_)
    return;
  const std::vector<WorkerNumber> keepers = choose_keepers();
  if (keepers.empty()) return;
  handover_.meet(keepers);
  std::multimap<uint64_t, const pb::RecordCopy*> by_serial;
  for (const auto& entry : context_.history.uncopied())
    by_serial.emplace(entry.second.serial(), &entry.second);
  const auto request = std::make_shared<pb::Request>();
  pb::RecordCopies& batch = *request->mutable_keep_copies();
  batch.set_farm(context_.farm.id());
  size_t bytes = 0;
  for (const auto& [serial, copy] : by_serial) {
    if (bytes >= kBytesAtOnce && serial != batch.copies().rbegin()->serial()) break;
    *batch.add_copies() = *copy;
    bytes += copy->ByteSizeLong();
  }

  is_sending_ = true;
  const auto awaited = std::make_shared<size_t>(keepers.size());
  const auto hear = [this, request, awaited](const pb::Response& response) {
    if (*awaited == 0 || (!response.error().empty() && --*awaited > 0)) return;
    *awaited = 0;
    is_sending_ = false;
    if (!response.error().empty()) {
      ++failures_;
      next_try_ = context_.runtime.now() + kRetryPause;
      return;
    }
    for (const pb::RecordCopy& copy : request->keep_copies().copies())
      context_.history.note_copied(copy);
    release_waiters();
    send();
  };
  for (const WorkerNumber keeper : keepers) {
    context_.endpoint.call(membership_[keeper].record.address(), *request, kCallTimeout,
                           lifetime_.guard(hear));
  }
}

}  // namespace ferry
