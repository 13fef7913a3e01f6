#pragma once

#include "protocol/terms.h"
#include "shading/shot/shot_size.h"

// A job is traced in stages, one after another: perhaps a pilot, and then its frame. To a worker
// each stage is a job of its own, with its own number in every ticket and its own id in every tile
// state. The frame's number is the job's. See journal/job-stages.md.
namespace ferry {

// No job's number has this bit (coordinator/common/job_numbers.h).
inline constexpr uint32_t kPilotBit = 1U << 30;

constexpr uint32_t pilot_number(uint32_t job) { return job | kPilotBit; }
constexpr bool is_a_pilot(uint32_t stage) { return (stage & kPilotBit) != 0; }
// The number of the job that a stage belongs to.
constexpr uint32_t owner_of(uint32_t stage) { return stage & ~kPilotBit; }

// The shot of a pilot whose whole frame has that size. It has one sample, and no layers.
inline Shot pilot_shot(Shot shot, uint32_t width, uint32_t height) {
  set_resolution(shot, width, height);
  shot.samples = 1;
  shot.aovs = {};
  return shot;
}

}  // namespace ferry
