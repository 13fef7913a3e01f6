#include "worker/replicas/deferred_rays.h"

namespace ferry {
namespace {

// What a run takes beside its records.
constexpr uint64_t kRunOverheadBytes = 24;

}  // namespace

Bytes DeferredRays::returned_by(WorkerNumber worker, ByteView rays) {
  Bytes records;
  records.reserve(sizeof(worker) + rays.size());
  put(records, worker);
  append(records, rays);
  return records;
}

void DeferredRays::take_back(const Run& run) {
  ByteReader reader(run.records);
  const auto worker = reader.get<WorkerNumber>();
  if (worker >= kMaxWorkers) throw BadInput("rays were returned by no worker");
  congested_until_[worker] = runtime_.now() + kCongestionMemory;
  if (!hold(run.ticket, reader.rest())) release_({run.ticket, RunKind::kRays, reader.rest()});
}

bool DeferredRays::defer(WorkerNumber worker, const Run& run) {
  return is_congested(worker) && hold(run.ticket, run.records);
}

bool DeferredRays::is_congested(WorkerNumber worker) const {
  const auto found = congested_until_.find(worker);
  return found != congested_until_.end() && runtime_.now() < found->second;
}

bool DeferredRays::hold(const Ticket& ticket, ByteView rays) {
  const uint64_t bytes = rays.size() + kRunOverheadBytes;
  // A buffer that grows by doubling takes up to twice its contents.
  if (2 * (held_bytes_ + bytes) > memory_) return false;
  if (held_bytes_ == 0) runtime_.after(kDelay, lifetime_.guard([this] { release_all(); }));
  held_bytes_ += bytes;
  append(held_.records(), rays);
  held_.end_run(ticket.home, ticket, RunKind::kRays);
  return true;
}

void DeferredRays::release_all() {
  const RunBuffer due = std::exchange(held_, {});
  held_bytes_ = 0;
  std::erase_if(congested_until_,
                [&](const auto& entry) { return entry.second <= runtime_.now(); });
  due.for_each_run([&](WorkerNumber, const Run& run) {
    try {
      release_(run);
    } catch (const BadInput& error) {
      runtime_.warn("dropped some rays that were returned: {}", error.what());
    }
  });
}

}  // namespace ferry
