#pragma once

#include "protocol/terms.h"
#include "shading/shot/light_cache_shot.h"
#include "shading/shot/shot_size.h"

// A job is traced in stages, one after another: perhaps a pilot picture, then the training of its
// light cache if it has one, and then its frame. To a worker each stage is a job of its own, with
// its own number in every ticket and its own id in every tile state. The frame's number is the
// job's. See journal/job-stages.md.
namespace ferry {

// No job's number has these bits (coordinator/common/job_numbers.h).
inline constexpr uint32_t kPilotBit = 1U << 30;
inline constexpr uint32_t kTrainingBit = 1U << 31;

constexpr uint32_t pilot_number(uint32_t job) { return job | kPilotBit; }
constexpr uint32_t training_number(uint32_t job) { return job | kTrainingBit; }
// The number of the job that a stage belongs to.
constexpr uint32_t owner_of(uint32_t stage) { return stage & ~(kPilotBit | kTrainingBit); }
constexpr bool is_a_pilot(uint32_t stage) { return stage == pilot_number(owner_of(stage)); }
constexpr bool is_a_training(uint32_t stage) { return stage == training_number(owner_of(stage)); }
// No promise covers the tiles of any other stage. Each has one copy, which need not be synced.
constexpr bool is_a_frame(uint32_t stage) { return stage == owner_of(stage); }

constexpr JobId training_id(JobId job) { return job | uint64_t{kTrainingBit} << 32; }

// For a frame and its refinement. They do not if the one is a draft, which has no light cache.
inline bool share_their_samples(const Shot& one, const Shot& other) {
  return training_paths(one) == training_paths(other);
}

// The shot of a pilot whose whole frame has that size. It has one sample, no layers and no cache.
inline Shot pilot_shot(Shot shot, uint32_t width, uint32_t height) {
  set_resolution(shot, width, height);
  shot.samples = 1;
  shot.aovs = {};
  shot.light_cache = LightCacheMode::kOff;
  return shot;
}

}  // namespace ferry
