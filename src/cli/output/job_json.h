#pragma once

#include <nlohmann/json.hpp>

#include "protocol/api.pb.h"

// The JSON that the commands give to scripts.
namespace ferry {

// For --json. It has the API's field names; but every number is a number, however wide, and states
// are in lower case.
nlohmann::ordered_json plain_json(const google::protobuf::Message& message);

// For --stats: all but the wall time, which only the client knows.
nlohmann::ordered_json job_figures(const pb::JobInfo& job, double wall_seconds);

}  // namespace ferry
