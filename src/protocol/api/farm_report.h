#pragma once

#include <string>

#include "protocol/api.pb.h"

// Formats the API's answers as plain text, the same for a terminal and for a browser.
namespace ferry {

std::string state_name(pb::JobInfo::State state);  // For example, "running".
// Whether the job is short of copies, and has neither failed nor been cancelled.
bool lacks_copies(const pb::JobInfo& job);
// Says how many copies the job's tiles have, as in "some tiles have only one copy".
std::string describe_copies(const pb::JobInfo& job);

// Tables of the workers, the scenes and the jobs.
std::string report_farm(const pb::FarmInfo& farm);
std::string report_scenes(const pb::FarmInfo& farm);
std::string report_job(const pb::JobInfo& job);
// "7 of 12 frames written (4 unchanged)".
std::string describe_frames(const pb::SequenceInfo& sequence);

}  // namespace ferry
