#pragma once

#include <optional>
#include <span>
#include <string>

// The names of a command's outputs, which may have a place for the frame's number (FramePattern).
namespace ferry {

// The frame that an output is of, by --frames or --time; or nothing.
using OutputFrame = std::optional<double>;

// Returns the path with the frame's number in each of its places. A folder that exists as it is
// written keeps its name, unless that would send every frame to one file. Throws BadInput if the
// path has a place and there is no frame, except that a single # or @ is then text.
std::string numbered(const std::string& path, OutputFrame frame);

// Throws BadInput if the path has no place for a frame's number, but something that another program
// may have been meant to replace with it. Tasks of one frame each would then all write one file.
// `numbered` calls this for every frame.
void require_no_unexpanded_mark(const std::string& path);

// Throws now what would otherwise be found only after a frame is rendered. Either name may be
// empty.
void check_outputs(const std::string& image, const std::string& stats,
                   std::span<const OutputFrame> frames);

}  // namespace ferry
