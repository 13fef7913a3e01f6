#pragma once

#include <string>

#include "protocol/api.pb.h"

// What the API says, as plain text for people: the same in a terminal and in a browser.
namespace ferry {

std::string state_name(pb::JobInfo::State state);  // "running"

// Tables of the workers, the scenes and the jobs.
std::string report_farm(const pb::FarmInfo& farm);
std::string report_scenes(const pb::FarmInfo& farm);
std::string report_job(const pb::JobInfo& job);

}  // namespace ferry
