#pragma once

#include "simulator/load/traced_work.h"
#include "simulator/process.h"
#include "simulator/toy_scene.h"
#include "worker/trace/tracer.h"

namespace ferry::simulator {

// What a load simulation renders, and how.
struct Subject {
  std::shared_ptr<const ToyScene> scene;
  // Throws BadInput if there is no such view.
  std::function<Shot(const std::string& view)> shot;
  std::function<std::shared_ptr<Tracer>(const LoadedJob&, WorkerNumber, Process&, TracedWork&)>
      make_tracer;
  std::function<size_t(ByteView message)> modelled_size;  // See Network.
  uint32_t region_scale = 1;  // Each region stands for one that is so many times as big.
};

// A harbor of any size, in which no ray is traced. See TrafficModel.
Subject modelled_harbor(bool has_textures);
// A real one with its own shots and textures, which the real kernel traces. A turn's time is worked
// out from its counts, so a run is the same on every machine.
Subject traced_harbor(uint64_t bytes, bool is_production, uint32_t region_scale);

}  // namespace ferry::simulator
