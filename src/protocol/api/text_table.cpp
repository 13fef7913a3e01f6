#include "protocol/api/text_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/utf8.h"

namespace ferry {

std::string align(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : table) {
    for (size_t i = 0; i < row.size(); ++i)
      text += fmt::format("{:<{}}  ", as_plain_text(row[i]), widths[i]);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

}  // namespace ferry
