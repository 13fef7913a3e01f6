#include "store/etcd_metadata.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/system/installation.h"
#include "cli/ops/local_farm/etcd_members.h"
#include "cli/ops/local_farm/farm_plan.h"
#include "cli/ops/local_farm/processes.h"
#include "support/noise.h"
#include "support/real_loop.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

using Entries = std::map<std::string, std::string>;
using Kind = Transaction::Condition::Kind;
using namespace std::string_literals;

// Three real members, as a local farm has them.
class EtcdMetadataTest : public ::testing::Test {
 protected:
  void SetUp() override {
    FarmRecord farm{folder.path()};
    plan_farm(farm, own_program().parent_path() / "ferry", ports);
    prepare_etcd(farm);
    std::filesystem::create_directory(folder / "logs");
    for (const FarmProcess& process : farm.processes) {
      if (process.role != "etcd") continue;
      members.push_back(start_detached(process, 0));
      urls.push_back(std::ranges::find(process.command, "--listen-client-urls")[1]);
    }
    metadata.emplace(runtime, urls);
    insist({});
  }
  void TearDown() override {
    for (const pid_t member : members) kill(member, SIGKILL);
    for (const pid_t member : members) waitpid(member, nullptr, 0);
  }

  std::optional<TransactionOutcome> transact(const Transaction& transaction) {
    std::vector<std::optional<TransactionOutcome>> answers;
    metadata->transact(transaction, [&](auto outcome) { answers.push_back(std::move(outcome)); });
    EXPECT_TRUE(answers.empty());
    EXPECT_TRUE(run_until(runtime, [&] { return !answers.empty(); }));
    return std::move(answers.at(0));
  }
  // For one that may be repeated.
  TransactionOutcome insist(const Transaction& transaction) {
    for (const Instant deadline = runtime.now() + 60s; runtime.now() < deadline;) {
      if (auto outcome = transact(transaction)) return std::move(*outcome);
      run_for(runtime, 50ms);
    }
    throw Failure("etcd does not answer");
  }
  bool holds(const std::string& key, Kind kind, const std::string& value = "") {
    return insist({.condition = {{key, kind, value}}}).succeeded;
  }
  Entries read(const std::string& prefix) { return insist({.read_prefixes = {prefix}}).entries; }

  TemporaryFolder folder;
  PortBlocks ports{ports_needed({}), {}};
  std::vector<pid_t> members;
  std::vector<std::string> urls;
  AsioRuntime runtime{"test", 1};
  std::optional<EtcdMetadata> metadata;
};

TEST_F(EtcdMetadataTest, WritesErasesAndReadsByPrefixUnderConditions) {
  const Entries all{{"a", ""}, {"a/1", "\0\xff"s}, {"a/2", "x"}, {"a0", "xyz"}, {"\xff\xff", "b"}};
  EXPECT_EQ(insist({.writes = {all.begin(), all.end()}, .read_prefixes = {""}}).entries, all);
  EXPECT_EQ(read("a/"), (Entries{{"a/1", "\0\xff"s}, {"a/2", "x"}}));
  EXPECT_EQ(read("\xff").size(), 1);
  EXPECT_TRUE(read("b").empty());

  EXPECT_TRUE(holds("b", Kind::kAbsent));
  EXPECT_FALSE(holds("a", Kind::kAbsent));
  EXPECT_TRUE(holds("a", Kind::kEquals, ""));
  EXPECT_FALSE(holds("b", Kind::kEquals, ""));
  EXPECT_FALSE(holds("a/2", Kind::kEquals, "y"));
  EXPECT_TRUE(holds("a/2", Kind::kSortsBefore, "\x80"));
  EXPECT_FALSE(holds("a/2", Kind::kSortsBefore, "x"));
  EXPECT_FALSE(holds("b", Kind::kSortsBefore, "x"));
  EXPECT_TRUE(insist({{{"a/2", Kind::kSortsBefore, "z", "w"}}}).succeeded);
  EXPECT_FALSE(insist({{{"a/2", Kind::kSortsBefore, "z", "x"}}}).succeeded);

  Transaction erase{{{"a/2", Kind::kEquals, "y"}}, {{"a/1", std::nullopt}}, {"a/"}};
  EXPECT_TRUE(insist(erase).entries.empty());
  EXPECT_EQ(read(""), all);
  erase.condition = {"a/2", Kind::kEquals, "x"};
  EXPECT_EQ(insist(erase).entries, (Entries{{"a/2", "x"}}));
}

TEST_F(EtcdMetadataTest, TakesTheBiggestTransactionsAndReadsManyOfThemAtOnce) {
  Entries all;
  for (int round = 0; round < 16; ++round) {
    Transaction transaction;
    while (transaction.writes.size() < Transaction::kMaxOperations) {
      const std::string key = fmt::format("big/{}", all.size());
      all[key] = text_of(noise(Transaction::kMaxBytes / Transaction::kMaxOperations, all.size()));
      transaction.writes[key] = all[key];
    }
    EXPECT_TRUE(insist(transaction).succeeded);
  }
  EXPECT_TRUE(read("big/") == all);
}

TEST_F(EtcdMetadataTest, ReadsInPages) {
  insist({.writes = {{"a/1", "1"}, {"a/2", "2"}, {"a/3", "3"}, {"b", ""}}});
  Transaction page{.condition = {{"c"}}, .read_prefixes = {"a/"}, .read_limit = 2};
  EXPECT_EQ(insist(page).entries, (Entries{{"a/1", "1"}, {"a/2", "2"}}));
  page.read_after = "a/2";
  EXPECT_EQ(insist(page).entries, (Entries{{"a/3", "3"}}));
}

TEST_F(EtcdMetadataTest, KeepsOnlyAFewMegabytesOfHistory) {
  const Transaction write{{{"absent"}}, {{"key", std::string(kMegabyte / 2, 'x')}}};
  std::string error;
  for (int writes = 0; writes < 100 && error.find("compacted") == std::string::npos; ++writes) {
    insist(write);
    try {
      etcd::Client member(urls[0], {});
      etcd::read_back(member, {}, 2, 10s);
    } catch (const Failure& failure) {
      error = failure.what();
    }
  }
  EXPECT_NE(error.find("compacted"), std::string::npos);
}

TEST_F(EtcdMetadataTest, WaitsLongerForAClusterThatHasBeenSlow) {
  const auto signal_all = [this](int number) {
    for (const pid_t member : members) kill(member, number);
  };
  // The second is longer than a prompt cluster is given.
  for (const Duration stall : {800ms, 1800ms}) {
    signal_all(SIGSTOP);
    runtime.after(stall, [&] { signal_all(SIGCONT); });
    EXPECT_TRUE(transact({.writes = {{"key", "value"}}}));
  }
}

TEST_F(EtcdMetadataTest, GoesOnWithoutAnyOneMemberAndNeverAnswersFromAMinority) {
  size_t unknown = 0;
  for (const pid_t member : members) {
    kill(member, SIGSTOP);
    waitpid(member, nullptr, WUNTRACED);
    const Transaction write{.writes = {{"last", std::to_string(member)}}};
    unknown += transact(write) ? 0 : 1;
    EXPECT_TRUE(insist(write).succeeded);
    kill(member, SIGCONT);
  }
  EXPECT_GE(unknown, 1);

  for (const pid_t member : {members[0], members[1]}) kill(member, SIGKILL);
  for (const pid_t member : {members[0], members[1]}) waitpid(member, nullptr, 0);
  members.erase(members.begin(), members.begin() + 2);
  for (int turn = 0; turn < 3; ++turn) EXPECT_FALSE(transact({.condition = {{"last"}}}));
}

}  // namespace
}  // namespace ferry::testing
