#include "coordinator/recall/handover.h"

namespace ferry {
namespace {

constexpr Duration kPause = 1s;
constexpr size_t kBytesAtOnce = 256 * kKilobyte;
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
  std::vector<WorkerNumber>& leavers = context_.leavers_with_copies = leaving;
  std::erase_if(leavers, [&](WorkerNumber worker) {
    return relieved_.contains(worker) || recall_.newest_on(worker) == 0;
  });
  if ((!is_due_ && leavers.empty()) || round_ || keepers.empty() ||
      context_.runtime.now() < next_try_)
    return;
  is_due_ = false;
  round_ = {keepers, leavers, membership_.up()};
  std::erase_if(round_->unread, [&](WorkerNumber one) { return recall_.newest_on(one) == 0; });
  read(0);
}

void Handover::read(uint64_t from) {
  if (round_->unread.empty()) return send_all();
  const WorkerNumber worker = round_->unread.back();
  const auto hear = [this, worker, from](const pb::Response& response) {
    const pb::RecordCopies& page = response.copies();
    round_->has_failed |= !response.error().empty();
    if (page.farm() == context_.farm.id()) {
      for (const pb::RecordCopy& copy : page.copies()) take(worker, copy);
      if (page.next() > from) return read(page.next());
    }
    round_->unread.pop_back();
    read(0);
  };
  pb::Request request;
  request.set_read_copies(from);
  context_.endpoint.call(membership_[worker].record.address(), std::move(request), kSlowCallTimeout,
                         lifetime_.guard(hear));
}

// What etcd has forgotten is left to Recall.
void Handover::take(WorkerNumber worker, const pb::RecordCopy& copy) {
  if (!context_.history.has(copy.serial())) return;
  Entry& entry = round_->by_subject[subject_of(copy)];
  if (copy.serial() > entry.copy.serial()) entry = {copy};
  if (copy.serial() == entry.copy.serial()) entry.holders.insert(worker);
}

void Handover::send_all() {
  std::vector<const Entry*>& entries = round_->by_serial;
  for (const auto& [subject, entry] : round_->by_subject) entries.push_back(&entry);
  std::ranges::stable_sort(entries, {}, [](const Entry* entry) { return entry->copy.serial(); });
  const Runtime::Task done = countdown(round_->keepers.size() + 1, [this] { finish(); });
  for (const WorkerNumber keeper : round_->keepers) {
    const auto is_lacking = [&](const Entry* entry) { return !entry->holders.contains(keeper); };
    send(keeper, std::ranges::find_if(entries, is_lacking) - entries.begin(), done);
  }
  done();
}

// A new copy would hide the news on a worker that has come back with some meanwhile.
void Handover::send(WorkerNumber keeper, size_t first, const Runtime::Task& done) {
  const std::vector<const Entry*>& entries = round_->by_serial;
  round_->has_failed |= !recall_.is_checked(keeper);
  if (first == entries.size() || !recall_.is_checked(keeper)) return done();
  pb::Request request;
  request.mutable_keep_copies()->set_farm(context_.farm.id());
  size_t next = first;
  for (size_t bytes = 0; next < entries.size() && bytes < kBytesAtOnce; ++next) {
    *request.mutable_keep_copies()->add_copies() = entries[next]->copy;
    bytes += entries[next]->copy.ByteSizeLong();
  }
  const auto hear = [this, keeper, next, done](const pb::Response& response) {
    if (response.error().empty()) return send(keeper, next, done);
    round_->has_failed = true;
    done();
  };
  context_.endpoint.call(membership_[keeper].record.address(), std::move(request), kSlowCallTimeout,
                         lifetime_.guard(hear));
}

void Handover::finish() {
  if (round_->has_failed && ++failures_ < kMostTries) {
    is_due_ = true;
  } else {
    failures_ = 0;
    relieved_.insert(round_->leavers.begin(), round_->leavers.end());
  }
  round_.reset();
  next_try_ = context_.runtime.now() + kPause;
}

}  // namespace ferry
