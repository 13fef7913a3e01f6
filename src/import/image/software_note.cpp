#include <iomanip>
#include <sstream>

#include "import/image/decoders.h"

namespace ferry {

std::string converted_to(const std::string& software) {
  std::istringstream words(software);
  std::string space;
  for (std::string word; words >> word;) {
    if (word.starts_with("--colorconvert")) words >> std::quoted(word) >> std::quoted(space);
    if (word.starts_with("--tocolorspace")) words >> std::quoted(space);
  }
  for (char& c : space) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return space;
}

std::optional<SourceSpace> space_converted_to(const std::string& software) {
  const std::string name = converted_to(software);
  if (name.find("raw") != std::string::npos) return std::nullopt;
  return find_source_space(name);
}

}  // namespace ferry
