#include "worker/trace/tracer_pool.h"

#include "worker/trace/bundle_tracer.h"

namespace ferry {
namespace {

constexpr size_t kSparesPerThread = 8;
// A few seconds' casting, which is hundreds of times a usual turn's. Steps are counted, and not
// time, so that no job is blamed for a slow disk, a busy machine or the turn ahead of its own.
constexpr uint64_t kCostlySteps = 1 << 28;
constexpr Duration kLongTurn = 20s;

}  // namespace

std::shared_ptr<Tracer> TracerPool::begin_turn(const LoadedJob& job) {
  const auto spare =
      std::ranges::find_if(spares_, [&](const Entry& entry) { return entry.tracer->serves(job); });
  const WorkerNumber self = context_.cluster.number;
  std::shared_ptr<Tracer> tracer;
  if (spare != spares_.end()) {
    tracer = std::move(spare->tracer);
    spares_.erase(spare);
  } else if (context_.options.make_tracer) {
    tracer = context_.options.make_tracer(job, self);
  } else {
    tracer = std::make_shared<BundleTracer>(job, self);
  }
  tracer->meter().reset();
  busy_.push_back({tracer, tracer->memory(), context_.runtime.now()});
  trim_spares();
  return tracer;
}

void TracerPool::end_turn(const std::shared_ptr<Tracer>& tracer) {
  std::erase_if(busy_, [&](const Entry& entry) { return entry.tracer == tracer; });
  if (is_wanted(*tracer)) spares_.push_back({tracer, tracer->memory()});
  trim_spares();
}

void TracerPool::review() {
  std::erase_if(spares_, [&](const Entry& entry) { return !is_wanted(*entry.tracer); });
  for (const Entry& entry : busy_) {
    CastMeter& meter = entry.tracer->meter();
    const bool is_held = loader_.is_held(entry.tracer->job());
    if (!is_wanted(*entry.tracer) || (is_held && meter.steps() >= kCostlySteps)) meter.stop();
  }
}

void TracerPool::describe(uint32_t job, pb::JobReport& report) const {
  for (const Entry& turn : busy_) {
    if (turn.tracer->job() != job) continue;
    if (turn.tracer->meter().steps() >= kCostlySteps) {
      report.set_is_costly(true);
      return report.set_trouble("its rays are so costly that a few hundred take many seconds");
    }
    if (context_.runtime.now() - turn.since >= kLongTurn)
      report.set_trouble("its rays wait for a thread that seems to be stuck");
  }
}

uint64_t TracerPool::bytes_of(const std::vector<Entry>& entries) {
  uint64_t bytes = 0;
  for (const Entry& entry : entries) bytes += entry.bytes;
  return bytes;
}

bool TracerPool::is_wanted(const Tracer& tracer) const {
  const LoadedJob* job = loader_.ready(tracer.job());
  return job != nullptr && tracer.serves(*job);
}

// The last spare may stay if there is room for a turn, since that turn would only make another.
void TracerPool::trim_spares() {
  const auto fit = [&] {
    return spares_.size() <= kSparesPerThread * context_.options.threads &&
           bytes_of(busy_) + bytes_of(spares_) - spares_.back().bytes < context_.budget.tracers;
  };
  while (!spares_.empty() && !fit()) spares_.erase(spares_.begin());
}

}  // namespace ferry
