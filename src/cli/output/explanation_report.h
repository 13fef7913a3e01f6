#pragma once

#include <string>
#include <vector>

#include "protocol/api.pb.h"

namespace ferry {

// What cost the job time, and what can be done about it, in a sentence or two each. Lost workers
// and elections come first, in order, because they cause costs of many kinds. The rest follow, the
// costliest first.
std::vector<std::string> findings(const pb::Explanation& explanation);

// A page of text, however many workers there are.
std::string report_explanation(const pb::JobInfo& job, const pb::Explanation& explanation);

}  // namespace ferry
