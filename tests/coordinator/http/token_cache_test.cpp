#include "coordinator/http/token_cache.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/system/file.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

// To open a named pipe blocks until somebody writes to it, as a read from a hung disk does.
TEST(TokenCache, KeepsTheLastTokensWhileTheDiskHangsAndThenFollowsTheFileAgain) {
  const TemporaryFolder folder;
  const TokenStore store(folder / "tokens");
  write_file_atomically(store.file(), {});
  pb::Caller ann;
  ann.set_name("ann");
  const std::string token = store.issue(ann);
  const TokenCache cache(store);
  EXPECT_TRUE(cache.bearer_of(token));
  EXPECT_FALSE(cache.bearer_of("unknown"));

  std::filesystem::rename(store.file(), folder / "saved");
  ASSERT_EQ(mkfifo(store.file().c_str(), 0600), 0);
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(cache.bearer_of(token));
  EXPECT_THROW(cache.bearer_of("unknown"), Failure);

  std::filesystem::rename(store.file(), folder / "pipe");
  std::filesystem::rename(folder / "saved", store.file());
  store.revoke("ann");
  std::ofstream(folder / "pipe").close();
  const auto is_revoked = [&] {
    try {
      return !cache.bearer_of(token);
    } catch (const Failure&) {
      return false;
    }
  };
  while (!is_revoked()) std::this_thread::yield();
}

TEST(TokenCache, KeepsTheTokensThatItBeganWithWhileTheFileCannotBeRead) {
  const TemporaryFolder folder;
  const TokenStore store(folder / "tokens");
  write_file_atomically(store.file(), {});
  pb::Caller ann;
  ann.set_name("ann");
  const std::string token = store.issue(ann);
  const TokenCache cache(store, store.read());
  std::filesystem::remove(store.file());
  std::filesystem::create_symlink("tokens", store.file());
  EXPECT_TRUE(cache.bearer_of(token));
  EXPECT_THROW(cache.bearer_of("unknown"), Failure);
  cache.revoke({sha256(bytes_of(token))});
  EXPECT_FALSE(cache.bearer_of(token));
}

TEST(TokenCache, DoesNotTakeAFileThatIsBeingCopiedForARefusal) {
  const TemporaryFolder folder;
  const TokenStore store(folder / "tokens");
  write_file_atomically(store.file(), {});
  pb::Caller ann;
  ann.set_name("ann");
  const std::string token = store.issue(ann);
  const TokenCache cache(store, store.read());
  std::filesystem::resize_file(store.file(), 0);
  const auto is_refused = [&] {
    try {
      return !cache.bearer_of(token);
    } catch (const Failure&) {
      return false;
    }
  };
  EXPECT_FALSE(is_refused());
  while (!is_refused()) std::this_thread::sleep_for(std::chrono::milliseconds(50));
}

TEST(TokenStore, RevokesInTheFileThatALinkNames) {
  const TemporaryFolder folder;
  const TokenStore shared(folder / "shared");
  const TokenStore linked(folder / "tokens");
  write_file_atomically(shared.file(), {});
  std::filesystem::create_symlink("shared", linked.file());
  pb::Caller ann;
  ann.set_name("ann");
  const std::string token = shared.issue(ann);
  EXPECT_EQ(linked.revoke("ann"), 1);
  EXPECT_FALSE(shared.bearer_of(token));
  EXPECT_TRUE(std::filesystem::is_symlink(linked.file()));
}

}  // namespace
}  // namespace ferry::testing
