#include "protocol/outputs.h"

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "base/error.h"
#include "base/frame_list.h"
#include "base/frame_pattern.h"
#include "base/utf8.h"
#include "protocol/denoise_plan.h"
#include "protocol/terms.h"
#include "render/film/film.h"
#include "render/film/film_layout.h"
#include "render/image/arriving_exr.h"
#include "render/image/image_output.h"

namespace ferry {
namespace {

constexpr size_t kLongestFrameList = 4096;
constexpr size_t kLongestOutputPath = 500;  // With a bucket's prefix, that is within S3's limit.
constexpr size_t kLongestFileName = 255;
// For the counts, the colours that are shown, their codes, and the file.
constexpr uint64_t kSpareChannels = 6;

void check_output_path(const std::string& pattern, const std::filesystem::path& path) {
  if (path.native().size() > kLongestOutputPath)
    throw BadInput("the path to write may have {} bytes at most", kLongestOutputPath);
  for (const std::filesystem::path& part : path) {
    if (part == "..") throw BadInput("{}: a path under the farm's outputs has no '..'", pattern);
    if (part.native().size() > kLongestFileName)
      throw BadInput("{}: a name may have {} bytes at most", pattern, kLongestFileName);
  }
}

}  // namespace

std::optional<pb::Denoising> denoising_of(const pb::SequenceOrder& order) {
  return order.denoise() ? std::optional(order.denoising()) : std::nullopt;
}

uint64_t bytes_to_finish(const Shot& shot, const std::optional<pb::Denoising>& denoising) {
  const uint64_t channels = FilmLayout(shot).channels().size() +
                            (denoising ? DenoisePlan::of(shot, *denoising).outputs().size() : 0);
  return shot.window().area() * (channels + kSpareChannels) * sizeof(float);
}

Image header_of_frame(const Shot& shot, const std::optional<pb::Denoising>& denoising) {
  Image header = image_header(shot, {});
  if (denoising) DenoisePlan::of(shot, *denoising).add_outputs(header);
  return header;
}

void check_file_can_be_made(const Shot& shot, const pb::SequenceOrder& order) {
  const std::optional<pb::Denoising> denoising = denoising_of(order);
  if (!is_exr_name(order.write())) {
    if (bytes_to_finish(shot, denoising) <= kMostBytesToFinish) return;
    throw BadInput("{}: the farm makes no PNG of so many pixels and layers; write an EXR",
                   order.write());
  }
  if (shot.exr.has_usual_form()) return;
  const uint64_t bytes = ArrivingExr::least_bytes(header_of_frame(shot, denoising), kTileSide);
  if (bytes <= kMostBytesToFinish) return;
  throw BadInput(
      "{}: to compress rows so wide, with so many layers, would take {} of the leader's memory, "
      "which has {} for that; ask for {}",
      order.write(), format_size(bytes), format_size(kMostBytesToFinish),
      shot.exr.parts ? "fewer layers, or for the usual form"
                     : "--exr-parts, or for the usual compression");
}

std::vector<int> check_sequence_order(const pb::SequenceOrder& order) {
  const std::string& pattern = order.write();
  if (order.frames().size() > kLongestFrameList)
    throw BadInput("a sequence's list of frames may have {} characters at most", kLongestFrameList);
  if (order.frames().empty() || pattern.empty())
    throw BadInput("a sequence needs its frames, and a path to write");
  if (order.has_denoising() && !order.denoise())
    throw BadInput("a sequence with `denoising` needs `denoise` too");
  std::vector<int> frames = parse_frame_list(order.frames());
  if (as_plain_text(pattern) != pattern)
    throw BadInput("the path to write has a control character, or is not in UTF-8");
  check_output_path(pattern, pattern);
  if (pattern.starts_with('/') || pattern.find(":/") != pattern.npos)
    throw BadInput("{}: give a path under the farm's outputs, such as sq10/beauty.####.exr",
                   pattern);
  check_image_name(pattern);
  if (frames.size() > 1 && !FramePattern(pattern).has_place()) {
    throw BadInput("{}: every frame would be written here; put #### where its number is to go",
                   pattern);
  }
  for (const int frame : {frames.front(), frames.back()})
    check_output_path(pattern, output_path(order, frame));
  return frames;
}

// Windows, and some servers of buckets, divide a path at a backslash. Windows also drops the dots
// and spaces at the end of a name.
void check_is_plain_path(const std::string& path) {
  check_output_path(path, path);
  if (path.find('\\') != path.npos)
    throw BadInput("{}: a path under the farm's outputs has no backslash; use '/'", path);
  for (const std::filesystem::path& part : std::filesystem::path(path).lexically_normal()) {
    if (part.native().find_first_not_of(". ") == std::string::npos)
      throw BadInput("{}: a name must have more than dots and spaces", path);
    if (without_case(part).starts_with(kDraftsPrefix))
      throw BadInput("{}: names that begin with '{}' are the farm's own", path, kDraftsPrefix);
  }
}

std::string output_path(const pb::SequenceOrder& order, int frame) {
  return std::filesystem::path(FramePattern(order.write()).at(frame)).lexically_normal();
}

std::string without_case(std::string path) {
  for (char& letter : path) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
  }
  return path;
}

// The paths of frames -2 and 1 differ at both ends of every number.
OutputPaths::OutputPaths(const std::string& pattern)
    : pattern_(std::filesystem::path(pattern).lexically_normal().native()) {
  const std::string one = without_case(at(1));
  const std::string other = without_case(at(-2));
  head_.assign(one.begin(), std::ranges::mismatch(one, other).in1);
  tail_.assign(std::mismatch(one.rbegin(), one.rend(), other.rbegin(), other.rend()).first.base(),
               one.end());
}

bool OutputPaths::may_have(std::string_view path) const {
  return path.starts_with(head_) && path.ends_with(tail_);
}

// The pattern may have digits of its own after the number, so each length of that is tried.
std::optional<uint32_t> OutputPaths::place_of(std::string_view path,
                                              std::span<const int> frames) const {
  if (frames.empty() || !may_have(path)) return std::nullopt;
  if (!pattern_.has_place()) return path == head_ ? std::optional(0U) : std::nullopt;
  const std::string_view rest = path.substr(head_.size());
  const size_t longest = std::min(rest.find_first_not_of("0123456789", 1), rest.size());
  for (size_t length = 1; length <= longest; ++length) {
    int frame = 0;
    if (std::from_chars(rest.data(), rest.data() + length, frame).ec != std::errc()) continue;
    const auto found = std::ranges::lower_bound(frames, frame);
    if (found != frames.end() && *found == frame && without_case(at(frame)) == path)
      return static_cast<uint32_t>(found - frames.begin());
  }
  return std::nullopt;
}

std::string OutputPaths::shared_with(std::span<const int> frames, const OutputPaths& other,
                                     std::span<const int> other_frames) const {
  if ((!head_.starts_with(other.head_) && !other.head_.starts_with(head_)) ||
      (!tail_.ends_with(other.tail_) && !other.tail_.ends_with(tail_)))
    return "";
  if (frames.size() > other_frames.size()) return other.shared_with(other_frames, *this, frames);
  for (const int frame : frames) {
    std::string path = at(frame);
    const std::optional<uint32_t> place = other.place_of(without_case(path), other_frames);
    if (place && other.at(other_frames[*place]) == path) return path;
  }
  return "";
}

}  // namespace ferry
