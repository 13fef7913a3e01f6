#pragma once

#include "render/shade/kept_surfaces.h"
#include "shading/lights/light_screen.h"
#include "worker/reuse/cast_table.h"

namespace ferry {

// Keeps what one tracer's paths have met, and recalls what earlier frames have kept. A vertex is
// kept as a step of a trail if it met no light and the table has room for those, or else as a hit.
class PathMemo {
 public:
  struct Answer {
    uint32_t ray = 0;
    CastName name;
    Hit hit;  // Unless there is a trail.
    TrailStep trail;
  };

  // With no table, nothing is kept.
  PathMemo(CastTable* table, uint32_t job, const Frame& frame, CarriedInstances& carried)
      : table_(table), job_(job), frame_(frame), carried_(carried) {}

  // In the order of the rays. They last until the next call, and their steps until `end_turn`.
  std::span<const Answer> recall(std::span<const PathRay> rays);
  // Calls `stop(i)`, from the last to the first, for each of `count` rays that no longer comes to
  // its step, since one of this frame's lights is in its way. `way_of(i)` gives the ray and the
  // step.
  void find_stopped(size_t count, auto way_of, auto stop) const;

  // For the shader to fill in. It is null if no trails are being written.
  KeptSurfaces* surfaces_to_keep();
  // `hit` is the landing's before it was shaded. Returns the step that its next ray leaves, if any.
  TrailStep keep(const Landing& landing, const Hit& hit, const Lineage& lineage);
  // For a hit that another worker is to shade.
  void keep(const PathRay& path, const Hit& hit, const Lineage& lineage);
  // Gives the table the hits. Call it before their instances are forgotten.
  void end_wave();
  // The same for the trails, which are dropped if the turn has failed.
  void end_turn(bool has_failed);

  size_t memory() const {
    return allocated_bytes(answers_, on_trails_, hits_, starts_, ray_) + surfaces_.memory();
  }

 private:
  using Unsaved = std::vector<std::pair<CastName, Hit>>;

  uint64_t terms();
  TrailStep find(TrailStart start);
  TrailStep write(const Landing& landing, TrailStep from);
  bool make_room(size_t bytes);
  void save(Unsaved& answers);

  CastTable* const table_;
  const uint32_t job_;
  const Frame& frame_;
  CarriedInstances& carried_;
  std::optional<uint64_t> terms_;
  std::vector<Answer> answers_;
  std::vector<size_t> on_trails_;  // The places of those that have a trail.
  Unsaved hits_;
  Unsaved starts_;
  KeptSurfaces surfaces_;
  Bytes ray_;

  // The table may drop a chunk at any time, so a turn holds those that it uses.
  std::vector<std::shared_ptr<TrailChunk>> held_;
  std::weak_ptr<TrailChunk> own_;  // The chunk that is being filled.
  TrailChunk* filling_ = nullptr;  // The same, once this turn holds it.
  size_t filled_ = 0;
  size_t all_bytes_ = 0;  // Of the chunks that it has had.
  uint32_t resting_waves_ = 0;
  bool is_writing_ = false;
};

void PathMemo::find_stopped(size_t count, auto way_of, auto stop) const {
  if (frame_.lights.areas().size() == 0) return;
  std::array<LightProbe, LightProbe::kMostAtOnce> probes;
  for (size_t some = 0; count > 0; count -= some) {
    some = min(count, probes.size());
    for (size_t i = 0; i < some; ++i) {
      const auto [path, step] = way_of(count - 1 - i);
      probes[i] = {&path->ray, step.distance(), frame_.time_for_lights(path->key)};
    }
    for (const int i : Bits(screen_for_lights(frame_.lights.areas(), {probes.data(), some}))) {
      const PathRay& path = *way_of(count - 1 - i).first;
      if (frame_.lights.intersect(path.ray, probes[i].limit, path.kind(), path.unlinked,
                                  probes[i].time))
        stop(count - 1 - i);
    }
  }
}

}  // namespace ferry
