#include "cli/ops/signals.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/error.h"
#include "base/system/file.h"
#include "support/temporary_folder.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// Still adding files when the signal comes, as a bake would be.
[[noreturn]] void write_until_killed(const fs::path& folder, int signal) {
  std::signal(signal, SIG_DFL);
  handle_signals();
  write_file_atomically(folder / "finished", bytes_of("kept"));
  const AtomicFile image(folder / "image.exr");
  const Draft scene(folder / "scene");
  fs::create_directory(scene.path());
  for (uint64_t i = 0;; ++i) {
    std::ofstream(scene.path() / std::to_string(i % 1000)) << "blob";
    if (i == 500) kill(getpid(), signal);
  }
}

TEST(SignalsDeathTest, AnInterruptedProcessLeavesOnlyWhatItFinished) {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    const testing::TemporaryFolder folder;
    EXPECT_EXIT(write_until_killed(folder.path(), signal), ::testing::KilledBySignal(signal), "");
    const std::vector<fs::path> left(fs::directory_iterator(folder.path()), {});
    EXPECT_THAT(left, ::testing::ElementsAre(folder / "finished"));
  }
}

[[noreturn]] void write_past_the_limit(const fs::path& path) {
  handle_signals();
  const rlimit limit{1000, 1000};
  setrlimit(RLIMIT_FSIZE, &limit);
  try {
    write_file_atomically(path, Bytes(1001));
  } catch (const Failure& error) {
    std::fputs(error.what(), stderr);
  }
  std::_Exit(0);
}

TEST(SignalsDeathTest, AFileSizeLimitIsAnErrorThatNamesTheFile) {
  const testing::TemporaryFolder folder;
  EXPECT_EXIT(write_past_the_limit(folder / "big"), ::testing::ExitedWithCode(0),
              "/big: cannot write: File too large");
  EXPECT_TRUE(fs::is_empty(folder.path()));
}

}  // namespace
}  // namespace ferry
