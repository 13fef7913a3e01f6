#pragma once

#include "coordinator/jobs/job.h"

// These two build a new job's record from its request. Both throw BadInput.
namespace ferry {

pb::JobRecord new_job_record(const pb::SubmitRequest& request, const pb::SceneRecord& scene);
pb::JobRecord new_refinement_record(const pb::SubmitRequest& request, const Job& finished);

}  // namespace ferry
