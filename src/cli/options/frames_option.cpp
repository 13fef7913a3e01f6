#include "cli/options/frames_option.h"

#include "base/frame_list.h"
#include "cli/options/options.h"

namespace ferry {

std::vector<FrameNumber> parse_frames(std::string_view text) {
  const std::vector<int> frames = parse_frame_list(text);
  return {frames.begin(), frames.end()};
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
      command, "--frames",
      [this](const std::string& text) {
        frames_ = parse_frames(text);
        text_ = text;
      },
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
