#include "net/name_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "support/real_loop.h"

namespace ferry::testing {
namespace {

// A name service that answers only once it is let go.
struct NameService {
  std::promise<void> release;
  std::shared_future<void> released = release.get_future();
  std::atomic<int> lookups = 0;
  std::atomic<uint32_t> answer = 1;  // Zero fails.
};

class NameCacheTest : public ::testing::Test {
 protected:
  void ask(const std::string& host) {
    names_.resolve(
        {host, 80},
        [this](const NameCache::Endpoints& found) {
          answers_.push_back(found.empty() ? 0 : found[0].address().to_v4().to_uint());
        },
        [this] { ++moves_; });
  }
  bool await_answers(size_t count) {
    return run_until(runtime_, [&] { return answers_.size() == count; });
  }

  AsioRuntime runtime_{"test", 1};
  const std::shared_ptr<NameService> service_ = std::make_shared<NameService>();
  NameCache names_{runtime_, [service = service_](const std::string&) {
                     ++service->lookups;
                     service->released.wait();
                     const uint32_t answer = service->answer;
                     if (answer == 0) return NameCache::Addresses{};
                     return NameCache::Addresses{asio::ip::address_v4(answer)};
                   }};
  std::vector<uint32_t> answers_;
  int moves_ = 0;
};

TEST_F(NameCacheTest, LooksUpEachNameOnceAndManyAtATime) {
  for (int i = 0; i < 100; ++i) ask(fmt::format("host-{}", i % 20));
  ask("0.0.0.9");
  EXPECT_TRUE(await_answers(1));
  EXPECT_TRUE(run_until(runtime_, [&] { return service_->lookups == 20; }));
  service_->release.set_value();
  ASSERT_TRUE(await_answers(101));
  EXPECT_EQ(service_->lookups, 20);
}

TEST_F(NameCacheTest, UsesAnOldAnswerUntilThereIsAnother) {
  service_->release.set_value();
  ask("host");
  ASSERT_TRUE(await_answers(1));
  service_->answer = 0;
  ASSERT_TRUE(run_until(runtime_, [&] {
    ask("host");
    return service_->lookups >= 3;
  }));
  EXPECT_EQ(std::ranges::count(answers_, 1), answers_.size());
  EXPECT_EQ(moves_, 0);

  service_->answer = 2;
  ASSERT_TRUE(run_until(runtime_, [&] {
    ask("host");
    return answers_.back() == 2;
  }));
  EXPECT_GT(moves_, 0);
}

}  // namespace
}  // namespace ferry::testing
