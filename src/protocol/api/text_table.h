#pragma once

#include <string>
#include <vector>

namespace ferry {

// Rows of cells. None has more than the first.
using Table = std::vector<std::vector<std::string>>;

// A line for each row, with the columns lined up.
std::string align(const Table& table);

}  // namespace ferry
