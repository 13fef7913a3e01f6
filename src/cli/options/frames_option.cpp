#include "cli/options/frames_option.h"

#include <algorithm>

#include "base/error.h"
#include "cli/options/options.h"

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

}  // namespace

std::vector<FrameNumber> parse_frames(std::string_view text) {
  std::vector<FrameNumber> frames;
  std::vector<bool> is_listed(2 * kLastFrame + 1);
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
      if (is_listed[frame + kLastFrame]) continue;
      is_listed[frame + kLastFrame] = true;
      frames.emplace_back(frame);
      if (frames.size() > kMaxFrames) throw BadInput("there may be at most {} frames", kMaxFrames);
    }
  } while (!text.empty());
  std::ranges::sort(frames);
  return frames;
}

ImportOptions at_frame(ImportOptions options, FrameNumber frame) {
  if (!options.frame) options.frame = frame;
  return options;
}

OutputFrame time_of(const ImportOptions& given, FrameNumber frame) {
  return frame ? OutputFrame(frame) : given.frame;
}

void FramesOption::add_to(CLI::App& command) {
  add_parsed_option(
      command, "--frames", [this](const std::string& text) { frames_ = parse_frames(text); },
      "Render these frames of an animated source file, or of a shot with keys, such as 1-24, "
      "1-99x2 or 1,12,24. Each frame's "
      "number replaces ####, %04d, $F4 or <F4> in the names of the files")
      ->type_name("LIST");
}

std::vector<OutputFrame> FramesOption::times(const ImportOptions& given) const {
  std::vector<OutputFrame> times;
  times.reserve(frames_.size());
  for (const FrameNumber frame : frames_) times.push_back(time_of(given, frame));
  return times;
}

}  // namespace ferry
