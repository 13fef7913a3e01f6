#pragma once

#include "worker/common/context.h"
#include "worker/jobs/job_loader.h"
#include "worker/trace/tracer.h"

namespace ferry {

// A worker's tracers: one for each turn under way, and some spares. A tracer is for one job, and
// keeps the buffers of its largest turn. Together they stay within MemoryBudget::tracers, or pass
// it by one tracer, however many jobs and threads there are.
class TracerPool {
 public:
  TracerPool(const WorkerContext& context, const JobLoader& loader)
      : context_(context), loader_(loader) {}

  bool has_room_for_a_turn() const { return bytes_of(busy_) < context_.budget.tracers; }
  std::shared_ptr<Tracer> begin_turn(const LoadedJob& job);
  void end_turn(const std::shared_ptr<Tracer>& tracer);
  // Stops the turns of jobs that are no longer ready, and frees their spares. A job that is held
  // may finish its turns, unless they grow costly. So call it from time to time.
  void review();
  // Reports a turn of the job that is taking far too long, if there is one.
  void describe(uint32_t job, pb::JobReport& report) const;

 private:
  struct Entry {
    std::shared_ptr<Tracer> tracer;
    uint64_t bytes = 0;
    Instant since;
  };

  static uint64_t bytes_of(const std::vector<Entry>& entries);
  bool is_wanted(const Tracer& tracer) const;
  void trim_spares();

  const WorkerContext& context_;
  const JobLoader& loader_;
  std::vector<Entry> busy_;
  std::vector<Entry> spares_;  // The least recently used is first.
};

}  // namespace ferry
