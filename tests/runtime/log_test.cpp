#include "runtime/log.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

namespace ferry {
namespace {

using ::testing::EndsWith;
using Level = LogEntry::Level;

std::string written(const LogStyle& style, const LogEntry& entry, int times = 1) {
  Log log("w1", style);
  testing::internal::CaptureStderr();
  for (int i = 0; i < times; ++i) log.write(entry);
  log.flush();
  return testing::internal::GetCapturedStderr();
}

LogEntry waiting(const std::string& reason) {
  return LogEntry::of(Level::kWarning, "job {} is waiting: {}", LogField("job", 7), reason);
}

TEST(Log, TextIsOneLineWhateverAPeerSaid) {
  EXPECT_THAT(written({"worker"}, waiting("a\nb")),
              EndsWith(" w1 warning: job 7 is waiting: a b\n"));
}

TEST(Log, JsonHasTheEventAndItsFieldsWhateverAPeerSaid) {
  EXPECT_THAT(written({"worker", true}, waiting("\"\n\xff")),
              EndsWith(R"(","level":"warning","role":"worker","node":"w1",)"
                       R"("event":"job {} is waiting: {}",)"
                       R"("message":"job 7 is waiting: \"\n)"
                       "\uFFFD\",\"job\":7}\n"));
}

TEST(Log, OnlyWarningsAreLimited) {
  EXPECT_EQ(std::ranges::count(written({}, waiting("x"), 100), '\n'),
            WarningLimiter::kMostInAPeriod);
  EXPECT_EQ(std::ranges::count(written({}, LogEntry::of(Level::kInfo, "up"), 100), '\n'), 100);
}

TEST(LogWriter, DropsLinesRatherThanWaitForAReader) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  LogWriter writer(ends[1]);
  const std::string line(100, 'x');
  size_t unread = 0;
  // This is far more than a pipe and the queue hold together.
  for (int i = 0; i < 100'000; ++i) unread += writer.write(line) ? line.size() : 0;
  EXPECT_LT(unread, 4 * kMegabyte);
  writer.flush();

  for (std::string piece(4096, 0); unread > 0;) {
    const ssize_t count = read(ends[0], piece.data(), piece.size());
    ASSERT_GT(count, 0);
    unread -= count;
  }
  EXPECT_TRUE(writer.write(line));
}

TEST(WarningLimiter, AFloodHidesNoOtherWarningAndIsCountedAfterwards) {
  WarningLimiter limiter;
  const Instant start = Instant{} + 1h;
  for (uint32_t i = 0; i < WarningLimiter::kMostInAPeriod; ++i)
    EXPECT_EQ(limiter.admit("flood", start), 0);
  for (int i = 0; i < 5; ++i) EXPECT_EQ(limiter.admit("flood", start + 59s), std::nullopt);
  EXPECT_EQ(limiter.admit("other", start + 59s), 0);
  EXPECT_EQ(limiter.admit("flood", start + 60s), 5);
  EXPECT_EQ(limiter.admit("flood", start + 60s), 0);
}

}  // namespace
}  // namespace ferry
