#include "cli/output/progress_bar.h"

#include <gmock/gmock.h>
#include <pty.h>
#include <unistd.h>

#include <array>

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr ProgressBar::Clock::time_point kStart;

// All that `use` makes a bar write to the second descriptor, as read from the first.
std::string output(std::array<int, 2> ends, const std::function<void(ProgressBar&)>& use) {
  std::FILE* stream = fdopen(ends[1], "w");
  {
    ProgressBar bar("Rendering", stream, kStart);
    use(bar);
  }
  std::fclose(stream);
  std::string text;
  for (char c = 0; read(ends[0], &c, 1) == 1;) text += c;
  close(ends[0]);
  return text;
}

TEST(ProgressBar, WritesAnOccasionalPlainLineToALog) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const std::string text = output(ends, [](ProgressBar& bar) {
    bar.update(0.1, "too soon", kStart + 1s);
    bar.update(0.25, "4/16 spp", kStart + 10s);
    bar.update(0.5, "too soon", kStart + 11s);
    bar.update(0.4, "", kStart + 100s);
    bar.finish();
    bar.update(0.9, "too late", kStart + 200s);
  });
  EXPECT_EQ(text, "Rendering: 25%, 4/16 spp, 30.0 s left\nRendering: 50%, 1 min 40 s left\n");
}

TEST(ProgressBar, RedrawsOneLineThatFitsTheTerminalAndErasesIt) {
  std::array<int, 2> ends{};
  const winsize size{.ws_row = 24, .ws_col = 41};
  ASSERT_EQ(openpty(&ends[0], &ends[1], nullptr, nullptr, &size), 0);
  const std::string text = output(ends, [](ProgressBar& bar) {
    bar.update(0.5, "", kStart + 1s);
    bar.update(0.8, "a detail that is far too long", kStart + 2s);
  });
  EXPECT_EQ(text,
            "\x1b[KRendering [======      ] 50%, 1.0 s left\r"
            "\x1b[KRendering [========  ] 80%, a detail tha\r\x1b[K");
}

}  // namespace
}  // namespace ferry
