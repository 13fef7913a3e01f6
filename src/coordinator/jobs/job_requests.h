#pragma once

#include "coordinator/jobs/job.h"

// These two build a new job's record from its request. Both throw BadInput.
namespace ferry {

pb::JobRecord draft_record(const pb::SubmitRequest& request, const pb::SceneRecord& scene);
pb::JobRecord draft_refinement(const pb::SubmitRequest& request, const Job& finished);

}  // namespace ferry
