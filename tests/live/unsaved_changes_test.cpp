#include "live/shot_file/unsaved_changes.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "support/temporary_folder.h"

namespace {

thread_local std::function<void(const std::filesystem::path&)> on_sync;

}  // namespace

// It takes the place of the C library's in this program, so that a test can see what is synced.
extern "C" int fsync(int fd) {
  if (on_sync) on_sync(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)));
  return static_cast<int>(::syscall(SYS_fsync, fd));
}

namespace ferry::testing {
namespace {

// A loss of power leaves a text only if it was synced, and then its folder, with the final name.
TEST(UnsavedChanges, AChangeIsOnTheDiskOnceItIsKept) {
  const TemporaryFolder folder;
  std::string synced;
  std::string durable;
  on_sync = [&](const std::filesystem::path& path) {
    if (!is_directory(path)) {
      synced = text_of(read_file(path));
      return;
    }
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      if (entry.path().extension() == ".unsaved" && text_of(read_file(entry)) == synced)
        durable = synced;
    }
  };
  UnsavedChanges changes(folder / "shot.json");
  for (const std::string text : {"first", "second"}) {
    changes.keep(text);
    EXPECT_EQ(durable, text);
  }
  on_sync = nullptr;
}

}  // namespace
}  // namespace ferry::testing
