#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace ferry {

// What decides whether a job may go out of turn on one worker.
struct JobInLine {
  uint32_t number = 0;
  uint64_t pixels = 0;
  uint32_t samples = 0;
  bool has_first_pass_work = false;
};

// Moves first passes ahead of the later passes of other jobs. Otherwise the job in front would run
// on at full speed while a few of its tiles lack their first sample, and several new jobs would
// wait for their previews one after another.
//
// A first pass goes out of turn only if it is a small part of its own job, and it does not overtake
// a draft that is hardly larger than itself. First passes keep their order among themselves.
inline void put_previews_first(std::span<JobInLine> line) {
  constexpr uint32_t kLeastSamples = 8;
  const auto may_overtake = [](const JobInLine& job, const JobInLine& ahead) {
    return job.samples >= kLeastSamples && !ahead.has_first_pass_work &&
           2 * job.pixels < ahead.pixels * ahead.samples;
  };
  for (auto job = line.begin(); job != line.end(); ++job) {
    if (!job->has_first_pass_work) continue;
    auto place = job;
    while (place != line.begin() && may_overtake(*job, place[-1])) --place;
    std::rotate(place, job, job + 1);
  }
}

}  // namespace ferry
