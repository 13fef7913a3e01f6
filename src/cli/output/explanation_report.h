#pragma once

#include <string>
#include <vector>

#include "protocol/api.pb.h"

namespace ferry {

// What cost the job time, and what can be done about it: the costliest first, a sentence or two
// each.
std::vector<std::string> findings(const pb::Explanation& explanation);

// A page of text, however many workers there are.
std::string report_explanation(const pb::JobInfo& job, const pb::Explanation& explanation);

}  // namespace ferry
