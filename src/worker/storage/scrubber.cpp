#include "worker/storage/scrubber.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr double kPatrolBytesPerSecond = 2 * kMegabyte;
constexpr Duration kLeastPatrolGap = 50ms;
constexpr int kSlowingWhileTracing = 16;
constexpr Duration kRestBetweenPatrols = 30s;
constexpr Duration kLongestSleep = 1s;

}  // namespace

Scrubber::Scrubber(const WorkerContext& context)
    : context_(context), next_patrol_(context.runtime.now() + kRestBetweenPatrols) {
  step();
}

void Scrubber::step() {
  if (context_.cluster.number == kNoWorker)
    return context_.runtime.after(kLeastPatrolGap, [this] { step(); });
  if (context_.runtime.now() >= next_patrol_) patrol();
  context_.runtime.offload(
      Runtime::Pool::kDisk, [&blobs = context_.blobs] { return blobs.scrub(); },
      [this](const Result<bool>& result) {
        if (!result.value) context_.runtime.warn("cannot check a blob: {}", result.error);
        Duration sleep = context_.blobs.has_untried_blobs() ? 1ms : kLongestSleep;
        if (result.value) {
          sleep = *result.value
                      ? 1ms
                      : std::clamp<Duration>(next_patrol_ - context_.runtime.now(), 1ms, sleep);
        }
        context_.runtime.after(sleep, [this] { step(); });
      });
}

void Scrubber::patrol() {
  const auto next = context_.blobs.first_after(patrolled_);
  patrolled_ = next ? next->first : BlobId{};
  Duration gap = kRestBetweenPatrols;
  if (next) {
    context_.blobs.scrub_again(next->first);
    const std::chrono::duration<double> reading(static_cast<double>(next->second) /
                                                kPatrolBytesPerSecond);
    gap = std::max(kLeastPatrolGap, std::chrono::duration_cast<Duration>(reading));
    if (context_.cluster.is_tracing()) gap *= kSlowingWhileTracing;
  }
  next_patrol_ = context_.runtime.now() + gap;
}

}  // namespace ferry
