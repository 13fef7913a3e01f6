#include "live/shot_file/file_watcher.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>

#include <csignal>
#include <thread>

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

// A lease holds the save in its opening of the old file, until the editor's has taken that name.
TEST(FileWatcher, NorOneThatIsSavedJustAfterItHasLooked) {
  const TemporaryFolder folder;
  const std::filesystem::path path = folder / "shot.json";
  write_file_atomically(path, bytes_of("{}"));
  const File old = File::open(path);
  ASSERT_EQ(::fcntl(old.descriptor(), F_SETSIG, SIGURG), 0);
  ASSERT_EQ(::fcntl(old.descriptor(), F_SETLEASE, F_WRLCK), 0);
  const std::jthread editor([&] {
    while (::fcntl(old.descriptor(), F_GETLEASE) == F_WRLCK) std::this_thread::yield();
    write_file_atomically(path, bytes_of("the editor's"));
    ::fcntl(old.descriptor(), F_SETLEASE, F_UNLCK);
  });
  FileWatcher watcher(path, "{}");
  EXPECT_THROW(watcher.save("the page's"), BadInput);
  EXPECT_EQ(watcher.poll(), "the editor's");
}

TEST(FileWatcher, NorOneThatAnEditorIsWritingInPlace) {
  const TemporaryFolder folder;
  const std::filesystem::path path = folder / "shot.json";
  FileWatcher watcher(path, "{}");
  {
    File emptied = File::create(path);
    EXPECT_THROW(watcher.save("the page's"), BadInput);
    emptied.append(bytes_of("the editor's"));
  }
  EXPECT_EQ(watcher.poll(), "the editor's");
  watcher.save("both");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(path.parent_path()), {}), 1);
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
