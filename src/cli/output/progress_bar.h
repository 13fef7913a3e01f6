#pragma once

#include <chrono>
#include <cstdio>
#include <mutex>
#include <string>
#include <string_view>

namespace ferry {

// Shows how far some work is and how long the rest will take. On a terminal it redraws one line and
// erases it at the end; into a log it writes a plain line every ten seconds. Any thread may update
// it, as often as it likes.
class ProgressBar {
 public:
  using Clock = std::chrono::steady_clock;

  explicit ProgressBar(std::string title, std::FILE* stream = stderr,
                       Clock::time_point start = Clock::now());
  ~ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;

  // `fraction` is from 0 to 1; the bar never moves back. `detail` is short: "12/64 spp, 3.1 M/s".
  void update(double fraction, std::string_view detail = {}, Clock::time_point now = Clock::now());
  // Judges the time left by what happens from here on: for work that was joined late, or held up.
  void restart(double fraction, Clock::time_point now = Clock::now());
  // Leaves the line free for other output. Later updates are ignored.
  void finish();

 private:
  std::string describe(std::string_view detail, Clock::time_point now) const;
  void write(std::string_view text) const;

  const std::string title_;
  std::FILE* const stream_;
  const bool on_terminal_;

  std::mutex mutex_;
  Clock::time_point start_;
  double start_fraction_ = 0;
  Clock::time_point last_shown_;
  double fraction_ = 0;
  bool finished_ = false;
};

}  // namespace ferry
