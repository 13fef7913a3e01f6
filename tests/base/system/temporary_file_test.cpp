#include "base/system/temporary_file.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

TEST(Draft, IsNotNamedByThePidThatAKilledProcessMayHaveHad) {
  const TemporaryFolder folder;
  const Draft first(folder / "scene");
  const Draft second(folder / "scene");
  EXPECT_NE(first.path(), second.path());
  EXPECT_FALSE(first.path().filename().string().starts_with(fmt::format(".scene.{}-", getpid())));
}

}  // namespace
}  // namespace ferry::testing
