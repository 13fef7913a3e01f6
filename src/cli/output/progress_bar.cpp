#include "cli/output/progress_bar.h"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "base/units.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kRedrawInterval = 100ms;
constexpr auto kLogInterval = 10s;
constexpr size_t kMaxBarWidth = 30;
constexpr size_t kMinBarWidth = 10;
constexpr std::string_view kEraseToEndOfLine = "\x1b[K";

// Leaves the last column free, so that the line never wraps.
size_t usable_columns(std::FILE* terminal) {
  winsize size{};
  const bool known = ioctl(fileno(terminal), TIOCGWINSZ, &size) == 0 && size.ws_col > 0;
  return (known ? size.ws_col : 80) - 1;
}

std::string line_with_bar(std::string_view title, double fraction, std::string_view description,
                          size_t columns) {
  const size_t taken = title.size() + description.size() + std::string_view(" [] ").size();
  const size_t width = std::clamp(columns - std::min(columns, taken), kMinBarWidth, kMaxBarWidth);
  const std::string done(static_cast<size_t>(fraction * static_cast<double>(width)), '=');
  return fmt::format("{} [{:<{}}] {}", title, done, width, description).substr(0, columns);
}

}  // namespace

ProgressBar::ProgressBar(std::string title, std::FILE* stream, Clock::time_point start)
    : title_(std::move(title)),
      stream_(stream),
      on_terminal_(isatty(fileno(stream)) == 1),
      start_(start),
      last_shown_(start) {}

ProgressBar::~ProgressBar() { finish(); }

void ProgressBar::update(double fraction, std::string_view detail, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  if (fraction > fraction_) fraction_ = std::min(fraction, 1.0);
  if (finished_ || now - last_shown_ < (on_terminal_ ? kRedrawInterval : kLogInterval)) return;
  last_shown_ = now;
  const std::string description = describe(detail, now);
  if (on_terminal_) {
    // The cursor waits at the start, so that a warning overwrites the bar rather than trailing it.
    write(fmt::format("{}{}\r", kEraseToEndOfLine,
                      line_with_bar(title_, fraction_, description, usable_columns(stream_))));
  } else {
    write(fmt::format("{}: {}\n", title_, description));
  }
}

void ProgressBar::restart(double fraction, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  start_ = now;
  start_fraction_ = fraction_ = std::clamp(fraction, fraction_, 1.0);
}

void ProgressBar::finish() {
  const std::lock_guard lock(mutex_);
  if (on_terminal_ && !finished_) write(kEraseToEndOfLine);
  finished_ = true;
}

std::string ProgressBar::describe(std::string_view detail, Clock::time_point now) const {
  std::string text = fmt::format("{}%", static_cast<int>(100 * fraction_));
  if (!detail.empty()) text += fmt::format(", {}", detail);
  if (fraction_ > start_fraction_ && fraction_ < 1) {
    const double elapsed = std::chrono::duration<double>(now - start_).count();
    text += fmt::format(", {} left",
                        format_duration(elapsed * (1 - fraction_) / (fraction_ - start_fraction_)));
  }
  return text;
}

// The work matters more than the report of it, so a failed write is ignored.
void ProgressBar::write(std::string_view text) const {
  std::fwrite(text.data(), 1, text.size(), stream_);
  std::fflush(stream_);
}

}  // namespace ferry
