#include "cli/options/output_names.h"

#include <algorithm>
#include <filesystem>

#include "base/error.h"
#include "base/frame_pattern.h"
#include "base/system/file.h"

namespace ferry {
namespace {

void check_output(const std::string& path, std::span<const OutputFrame> frames) {
  if (frames.size() > 1 && numbered(path, frames[0]) == numbered(path, frames[1])) {
    throw BadInput("{}: every frame would be written here; put #### where its number is to go",
                   path);
  }
  std::optional<std::filesystem::path> checked;
  for (const OutputFrame frame : frames) {
    const std::filesystem::path file = numbered(path, frame);
    if (file.parent_path() == checked) break;  // The folder has no number.
    check_writable(file);
    checked = file.parent_path();
  }
}

}  // namespace

// A folder may well have such a name, unless it speaks of a frame.
void require_no_unexpanded_mark(const std::string& path) {
  const std::filesystem::path parts = path.substr(0, path.find_last_not_of('/') + 1);
  if (FramePattern(parts.filename().native()).has_place()) return;
  const bool has_a_numbered_folder = std::ranges::any_of(parts, [](const auto& part) {
    const FramePattern pattern(part.native());
    return pattern.has_place() && !pattern.is_doubtful();
  });
  if (has_a_numbered_folder) return;
  for (auto part = parts.begin(); part != parts.end(); ++part) {
    const std::string_view mark = unexpanded_mark_in(part->native());
    if (mark.empty() || (std::next(part) != parts.end() && !speaks_of_a_frame(mark))) continue;
    throw BadInput(
        "{}: Ferry does not expand {}, so every frame would be written here; put #### where its "
        "number is to go",
        path, mark);
  }
}

std::string numbered(const std::string& path, OutputFrame frame) {
  if (frame) require_no_unexpanded_mark(path);
  if (!FramePattern(path).has_place()) return path;
  const std::filesystem::path parts = path.substr(0, path.find_last_not_of('/') + 1);
  const bool needs_a_folder = frame && !FramePattern(parts.filename().native()).has_place();
  std::filesystem::path whole;
  for (auto part = parts.begin(); part != parts.end(); ++part) {
    const FramePattern pattern(part->native());
    std::error_code ignored;
    const bool is_a_folders_name = std::next(part) != parts.end() &&
                                   (!needs_a_folder || pattern.is_doubtful()) &&
                                   std::filesystem::is_directory(whole / *part, ignored);
    if (!pattern.has_place() || is_a_folders_name || (!frame && pattern.is_doubtful())) {
      whole /= *part;
    } else if (frame) {
      whole /= pattern.at(*frame);
    } else {
      throw BadInput(
          "{}: has a place for a frame's number, and without --frames or --time there is no "
          "number to put in it",
          path);
    }
  }
  return whole.string() + path.substr(parts.native().size());
}

void check_outputs(const std::string& image, const std::string& stats,
                   std::span<const OutputFrame> frames) {
  if (!image.empty()) check_output(image, frames);
  if (!stats.empty()) check_output(stats, frames);
  if (image.empty() || stats.empty()) return;
  const auto place = [&](const std::string& path) {
    return std::filesystem::weakly_canonical(
        std::filesystem::absolute(numbered(path, frames.front())));
  };
  if (place(image) == place(stats))
    throw BadInput("{}: --stats would replace the image; name another file", stats);
}

}  // namespace ferry
