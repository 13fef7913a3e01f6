#include "base/system/resources.h"

#include <gtest/gtest.h>

#include <climits>
#include <fstream>

#include "base/units.h"
#include "support/temporary_folder.h"

namespace ferry {
namespace {

TEST(Cgroups, TheTightestLimitOfAnyAncestorCounts) {
  const testing::TemporaryFolder folder;
  const std::filesystem::path& root = folder.path();
  const auto write = [&](const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text << "\n";
  };
  write("proc/self/cgroup", "0::/farm/worker");
  write("sys/fs/cgroup/farm/worker/cpu.max", "max 100000");
  write("sys/fs/cgroup/farm/worker/memory.high", "max");
  EXPECT_EQ(cgroup_cores(root), INT_MAX);
  EXPECT_EQ(cgroup_memory_limit(root), std::nullopt);

  write("sys/fs/cgroup/farm/cpu.max", "250000 100000");
  write("sys/fs/cgroup/farm/worker/memory.max", std::to_string(200 * kMegabyte));
  EXPECT_EQ(cgroup_cores(root), 3);
  EXPECT_EQ(cgroup_memory_limit(root), 200 * kMegabyte);

  write("sys/fs/cgroup/cpu.max", "4000 100000");
  write("sys/fs/cgroup/farm/memory.high", std::to_string(100 * kMegabyte));
  EXPECT_EQ(cgroup_cores(root), 1);
  EXPECT_EQ(cgroup_memory_limit(root), 100 * kMegabyte);
}

}  // namespace
}  // namespace ferry
