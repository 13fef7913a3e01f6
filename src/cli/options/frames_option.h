#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/options/output_names.h"
#include "import/importer.h"

namespace ferry {

// A frame of a sequence; or nothing, for a still.
using FrameNumber = std::optional<int>;

// How the scene of a command came from its source.
enum class Reading { kForEachFrame, kBakedAtTheOnlyFrame, kBaked };

// The option --frames, such as --frames 1-24.
class FramesOption {
 public:
  // This object must outlive the parsing of the command line.
  void add_to(CLI::App& command);

  // One still, if the option was not given.
  const std::vector<FrameNumber>& frames() const { return frames_; }
  // As it was given.
  const std::string& text() const { return text_; }
  // The `time_of` each frame.
  std::vector<OutputFrame> times(const ImportOptions& given) const;

 private:
  std::vector<FrameNumber> frames_ = {std::nullopt};
  std::string text_;
};

// "1-24", "1-99x2", "-8--2" or "1,5,9-12". Throws BadInput.
std::vector<FrameNumber> parse_frames(std::string_view text);
// A source file is read at that frame, unless --time has fixed another.
ImportOptions at_frame(ImportOptions options, FrameNumber frame);
// Returns the time at which a shot's keys are taken, and that numbers the outputs: the frame of a
// sequence, or the --time of a still.
OutputFrame time_of(const ImportOptions& given, FrameNumber frame);

}  // namespace ferry
