#include "base/frame_list.h"

#include <algorithm>

#include "base/error.h"
#include "base/whole_number.h"

namespace ferry {
namespace {

constexpr int kLastFrame = 9'999'999;
constexpr size_t kMaxFrames = 100'000;

// Removes and returns the part of `text` before the first `separator`, and drops the separator.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

int parse_frame(std::string_view text) {
  const bool is_negative = text.size() > 1 && text.starts_with('-');
  const auto size =
      static_cast<int>(parse_whole_number(text.substr(is_negative ? 1 : 0), 0, kLastFrame));
  return is_negative ? -size : size;
}

// Sorts them, drops the repeats, and returns how many are left.
size_t settle_frames(std::vector<int>& frames) {
  if (!std::ranges::is_sorted(frames)) std::ranges::sort(frames);
  frames.erase(std::unique(frames.begin(), frames.end()), frames.end());
  if (frames.size() > kMaxFrames) throw BadInput("there may be at most {} frames", kMaxFrames);
  return frames.size();
}

}  // namespace

std::vector<int> parse_frame_list(std::string_view text) {
  std::vector<int> frames;
  size_t listed = 0;
  do {
    std::string_view step = take_until(text, ',');
    const bool has_step = step.find('x') != std::string_view::npos;
    const std::string_view range = take_until(step, 'x');
    const size_t dash = range.find('-', 1);  // One that comes first is a sign.
    const int first = parse_frame(range.substr(0, dash));
    const int end = dash == std::string_view::npos ? first : parse_frame(range.substr(dash + 1));
    if (end < first) throw BadInput("{}-{} runs backward", first, end);
    const int stride = has_step ? static_cast<int>(parse_whole_number(step, 1, kLastFrame)) : 1;
    for (int frame = first; frame <= end; frame += stride) {
      frames.push_back(frame);
      if (frames.size() > listed + kMaxFrames) listed = settle_frames(frames);
    }
  } while (!text.empty());
  settle_frames(frames);
  return frames;
}

}  // namespace ferry
