#include "protocol/outputs.h"

#include <filesystem>

#include "base/error.h"
#include "base/frame_list.h"
#include "base/frame_pattern.h"
#include "base/utf8.h"
#include "protocol/denoise_plan.h"
#include "render/film/film_layout.h"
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

std::string output_path(const pb::SequenceOrder& order, int frame) {
  return std::filesystem::path(FramePattern(order.write()).at(frame)).lexically_normal();
}

}  // namespace ferry
