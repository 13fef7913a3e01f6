#include "support/temporary_folder.h"

#include <cstdlib>
#include <string>

#include "base/error.h"

namespace ferry::testing {

TemporaryFolder::TemporaryFolder() {
  std::string pattern = std::filesystem::temp_directory_path() / "ferry-test-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) throw Failure("cannot make the folder {}", pattern);
  path_ = pattern;
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace ferry::testing
