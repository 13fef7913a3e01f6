#pragma once

#include "coordinator/jobs/job.h"

namespace ferry {

// The part of a job's record that is known without reading the shot, or looking at the farm.
pb::JobRecord outline_of(const pb::SubmitRequest& request);
// Says how the job differs from the outline of what is asked for, or nothing if it does not.
std::string_view difference_between(const pb::JobRecord& asked, const pb::JobRecord& job);

// Sets what the shot's tiles, its light cache and the training of that take of the disks.
void note_sizes(const Shot& shot, pb::JobRecord& record);

// These build a new job's record from its request. They throw BadInput.
pb::JobRecord new_job_record(const pb::SubmitRequest& request, const pb::SceneRecord& scene);
pb::JobRecord new_job_record(const pb::SubmitRequest& request, const pb::SceneRecord& scene,
                             const Shot& shot);
pb::JobRecord new_refinement_record(const pb::SubmitRequest& request, const Job& finished);
// The same order as that of an unfinished job, with nothing of it done.
pb::JobRecord new_restart_record(const Job& unfinished);

// A job that was started again shares its place with the new one, and comes before it.
inline std::pair<uint32_t, int> listing_order(const pb::JobRecord& job) {
  return {place_of(job), job.restarts_size()};
}

}  // namespace ferry
