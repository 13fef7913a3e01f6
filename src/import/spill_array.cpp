#include "import/spill_array.h"

#include <unistd.h>

#include <atomic>

namespace ferry {

File create_scratch_file(const std::filesystem::path& scratch) {
  static std::atomic<uint64_t> count = 0;
  File file = File::create(scratch / fmt::format("import-{}-{}", getpid(), count++));
  ::unlink(file.path().c_str());
  return file;
}

}  // namespace ferry
