#pragma once

#include <string>
#include <vector>

namespace ferry {

// Rows of cells. No row is longer than the first.
using Table = std::vector<std::vector<std::string>>;

// Formats a table with a line for each row, and the columns lined up.
std::string align(const Table& table);

}  // namespace ferry
