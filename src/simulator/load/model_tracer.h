#pragma once

#include "simulator/load/traced_work.h"
#include "simulator/load/traffic_model.h"
#include "simulator/process.h"
#include "worker/trace/tracer.h"

namespace ferry::simulator {

// Moves paths from region to region as their TrafficModel says, and charges the process for the
// time that tracing would take. Rays, credit and results are real, but there is no light.
//
// The same sample of the pixels in one row of a cell takes the same route. That makes runs longer
// than a real farm's, which makes the simulation several times cheaper.
class ModelTracer final : public Tracer {
 public:
  ModelTracer(const LoadedJob& job, WorkerNumber self, Process& process, TracedWork& work);

  uint32_t job() const override { return job_; }
  bool serves(const LoadedJob& job) const override { return job.frame == frame_; }
  uint64_t memory() const override { return 0; }
  CastMeter& meter() override { return meter_; }
  TraceOutput trace(std::span<const Bundle> bundles, const Routes& routes,
                    const HeldTexels* held) override;

 private:
  using Attempt = TraceOutbox::Attempt;

  // How far a path gets on this worker.
  struct Stretch {
    uint32_t steps = 0;
    uint32_t region = 0;  // The one that it needs next, unless it has taken all its steps.
    bool lacks_page = false;
  };

  void start_paths(Attempt attempt, const PathRange& range);
  bool was_traced_here(Pixel pixel, uint32_t first_sample) const;
  Stretch begin(Pixel pixel, uint16_t sample, const Stretch& start);
  void resume_paths(Attempt attempt, ByteView records);
  // Follows a path from `start` until it ends or leaves. Its visits count for so many `paths`.
  Stretch follow(Pixel pixel, uint16_t sample, Stretch start, uint32_t paths, bool is_new);
  // Sends the path on or parks it, unless it has ended, and gives the credit that it takes along.
  uint32_t forward(Attempt attempt, Pixel pixel, uint16_t sample, Stretch end);

  const uint32_t job_;
  const std::shared_ptr<const Frame> frame_;
  const std::shared_ptr<LoadedScene> scene_;
  const std::shared_ptr<CastTable> kept_;
  const TrafficModel& model_;
  const uint32_t steps_in_a_path_;
  const WorkerNumber self_;
  Process& process_;
  TracedWork& work_;
  VisitCounter visits_;
  VisitCounter retries_;
  TraceOutbox outbox_;
  std::vector<ParkedHit> parked_;
  CastMeter meter_;
  const Routes* routes_ = nullptr;
  // The routes of the last row of a cell that was started in this turn, by sample.
  std::optional<std::tuple<Pixel, uint32_t>> last_row_;
  std::vector<Stretch> last_routes_;
  bool is_relit_ = false;  // That row.
  double row_saving_ = 0;  // The share of the usual time that its steps do not take.
  uint64_t steps_ = 0;     // In this turn.
  uint64_t relit_steps_ = 0;
  double spared_steps_ = 0;  // What the time that those and cheap rows saved is worth.
};

}  // namespace ferry::simulator
