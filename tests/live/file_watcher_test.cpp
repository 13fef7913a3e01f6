#include "live/shot_file/file_watcher.h"

#include <gtest/gtest.h>
#include <sys/file.h>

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

TEST(FileWatcher, ASaveOutlastsAnotherProgramsLockOnTheFolder) {
  const TemporaryFolder folder;
  const std::filesystem::path path = folder / "shot.json";
  const File held = File::open(path.parent_path());
  ASSERT_EQ(::flock(held.descriptor(), LOCK_EX), 0);
  FileWatcher(path, "{}").save("first");
  EXPECT_EQ(text_of(read_file(path)), "first");
}

}  // namespace
}  // namespace ferry::testing
