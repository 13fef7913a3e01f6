#include "worker/ray_outbox.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr uint64_t kFullBatchBytes = 56 * kKilobyte;
// An idle worker sends to a peer this many times as often as a busy one.
constexpr int kIdleHaste = 8;

}  // namespace

void RayOutbox::add(WorkerNumber to, const Run& run) {
  Batch& batch = batches_[to];
  const size_t before = batch.runs.size();
  if (before == 0) {
    batch.opened = context_.runtime.now();
    batch.job = run.ticket.job;
    ++open_batches_;
  }
  batch.runs.add(run);
  Tally& tally = context_.tallies[run.ticket.job];
  (run.kind == RunKind::kRays ? tally.ray_bytes : tally.result_bytes) += batch.runs.size() - before;

  const uint64_t share = context_.budget.sending / 2 / open_batches_;
  batch.runs.size() >= min(kFullBatchBytes, share) ? send(to, batch) : look_again();
}

void RayOutbox::set_idle(bool idle) {
  if (std::exchange(idle_, idle) != idle && idle) send_due();
}

// However many peers there are, batches that are not full make about 1,000 messages a second.
Duration RayOutbox::patience() const {
  return std::clamp<Duration>(1ms * context_.standing.crew.size(), 8ms, 250ms);
}

void RayOutbox::send(WorkerNumber to, Batch& batch) {
  Bytes message = batch.runs.take();
  --open_batches_;
  batch.last_sent = context_.runtime.now();
  if (const Address* address = context_.standing.address_of(to)) {
    put(message, context_.standing.farm);
    context_.endpoint.send_rays(*address, std::move(message));
    ++context_.tallies[batch.job].messages;
  }
}

void RayOutbox::send_due() {
  const Instant now = context_.runtime.now();
  const Duration wait = patience();
  for (auto& [to, batch] : batches_) {
    if (batch.runs.size() == 0) continue;
    if (now - batch.opened >= wait || (idle_ && now - batch.last_sent >= wait / kIdleHaste))
      send(to, batch);
  }
  if (open_batches_ > 0) look_again();
}

void RayOutbox::look_again() {
  if (std::exchange(will_look_again_, true)) return;
  context_.runtime.after(patience() / kIdleHaste, [this] {
    will_look_again_ = false;
    send_due();
  });
}

}  // namespace ferry
