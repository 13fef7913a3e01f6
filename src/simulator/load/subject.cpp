#include "simulator/load/subject.h"

#include "protocol/control.pb.h"
#include "shading/shot/shot_json.h"
#include "simulator/load/model_tracer.h"
#include "worker/trace/bundle_tracer.h"

#include "base/x.h"
namespace ferry::simulator {
namespace {

// So small that rays cross as many of them as in a large harbor.
constexpr uint64_t kTracedRegionBytes = 64 * kKilobyte;
constexpr double kRayMicroseconds = 1;
constexpr double kCastStepMicroseconds = 0.02;

// A model's rays and results have no light, direction or hit, which real ones spend bytes on.
constexpr double kRealBatchOverModels = 1.5;

// A reply that carries a region stands for one that is `region_scale` times as long.
size_t modelled_size(uint32_t region_scale, double batch_scale, size_t most_region_bytes,
                     ByteView message) {
  constexpr size_t kTrailerBytes = 9;
  if (message[message.size() - kTrailerBytes] == 1) {
    xs.batches++; xs.batch_bytes += message.size() * KNOB(BYTES, 1);
    return static_cast<size_t>(static_cast<double>(message.size()) * batch_scale * KNOB(BYTES, 1));
  }
  pb::Envelope envelope;
  const bool is_region =
      message.size() > kKilobyte && message.size() < most_region_bytes &&
      message[message.size() - kTrailerBytes] == 0 &&
      envelope.ParseFromArray(message.data(), static_cast<int>(message.size() - kTrailerBytes)) &&
      !envelope.response().data().empty();
  xs.others++; xs.other_bytes += is_region ? message.size() * region_scale : message.size();
  return is_region ? message.size() * region_scale : message.size();
}

// The real tracer, which charges its process for what it has counted.
class ChargedTracer final : public Tracer {
 public:
  ChargedTracer(const LoadedJob& job, WorkerNumber self, Process& process, TracedWork& work)
      : real_(job, self), process_(process), work_(work) {}

  uint32_t job() const override { return real_.job(); }
  bool serves(const LoadedJob& job) const override { return real_.serves(job); }
  uint64_t memory() const override { return real_.memory(); }
  CastMeter& meter() override { return real_.meter(); }
  void set_room_to_park(uint64_t bytes) override { real_.set_room_to_park(bytes); }

  TraceOutput trace(std::span<const Bundle> bundles, const Routes& routes,
                    const HeldTexels* held) override {
    for (const Bundle& bundle : bundles) {
      bundle.for_each_share([&](const Ticket&, ByteView records) {
        if (records.empty()) work_.started_paths += bundle.starts().paths;
      });
    }
    work_.note_turn(process_.unix_seconds());
    const uint64_t before = meter().steps();
    TraceOutput output = real_.trace(bundles, routes, held);
    const uint64_t steps = meter().steps() - before;
    work_.cast_steps += steps;
    double taken = 0;
    for (const Bundle& bundle : bundles) taken += bundle.ray_count() - bundle.starts().paths, xs.started += bundle.starts().paths;
    const double render = KNOB(COST, 3) * (static_cast<double>(output.rays) * kRayMicroseconds + static_cast<double>(steps) * kCastStepMicroseconds);
    const double all = kTurnMicroseconds + render + taken * KNOB(HOPCOST, 3);
    xs.rendered += render; xs.rays += output.rays; xs.taken += taken; xs.turns++; xs.parked += output.parked.size();
    x_worker_work[&process_] += all;
    process_.spend(Duration(static_cast<int64_t>(all)));
    return output;
  }

 private:
  BundleTracer real_;
  Process& process_;
  TracedWork& work_;
};

template <typename Kind>
std::shared_ptr<Tracer> make(const LoadedJob& job, WorkerNumber self, Process& process,
                             TracedWork& work) {
  return std::make_shared<Kind>(job, self, process, work);
}

}  // namespace

Subject modelled_harbor(bool has_textures) {
  return {has_textures ? textured_model_scene() : model_scene(),
          [](const std::string& view) { return TrafficModel::named(view).shot(); },
          make<ModelTracer>,
          std::bind_front(modelled_size, kRegionScale, kRealBatchOverModels, 2 * kModelRegionBytes),
          kRegionScale};
}

Subject traced_harbor(uint64_t bytes, bool is_production, uint32_t region_scale) {
  const auto scene = std::make_shared<const ToyScene>(
      bake_harbor({.size = bytes, .region_size = kTracedRegionBytes, .production = is_production}));
  const auto shot = [scene](const std::string& view) {
    for (const NamedShot& named : scene->index->shots()) {
      if (named.name == view) return parse_shot(named.json, view);
    }
    throw BadInput("the harbor has no shot called '{}'", view);
  };
  return {scene, shot, make<ChargedTracer>,
          std::bind_front(modelled_size, region_scale, 1, 2 * kTracedRegionBytes), region_scale};
}

}  // namespace ferry::simulator
