#pragma once

#include <string_view>
#include <vector>

namespace ferry {

// Parses "1-24", "1-99x2", "-8--2" or "1,5,9-12". The frames are sorted, and none is repeated.
// Throws BadInput.
std::vector<int> parse_frame_list(std::string_view text);

}  // namespace ferry
