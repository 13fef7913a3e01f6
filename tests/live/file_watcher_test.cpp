#include "live/shot_file/file_watcher.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/system/file.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

TEST(FileWatcher, ASaveReplacesOnlyATextThatHasBeenSeen) {
  const TemporaryFolder folder;
  const std::filesystem::path path = folder / "shot.json";
  FileWatcher watcher(path, "{}");
  watcher.save("first");

  write_file_atomically(path, bytes_of("the editor's"));
  EXPECT_THROW(watcher.save("second"), BadInput);
  EXPECT_EQ(watcher.poll(), "the editor's");
  watcher.save("third");
  EXPECT_EQ(read_file(path).size(), 5U);
}

}  // namespace
}  // namespace ferry::testing
