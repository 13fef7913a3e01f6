#pragma once

#include <string>
#include <vector>

namespace ferry {

// The URLs of a farm's coordinators, at least one. `farm` is the path of a farm.json or of its
// folder, or URLs separated by commas. Throws BadInput.
std::vector<std::string> find_coordinators(const std::string& farm);

// "http://HOST:PORT", and nothing after it.
bool is_coordinator_url(const std::string& url);

}  // namespace ferry
