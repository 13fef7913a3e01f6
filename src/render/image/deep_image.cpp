#include "render/image/deep_image.h"

#include <fmt/format.h>

#include "render/image/image_output.h"

namespace ferry {

std::string deep_channel(size_t rank, size_t value) {
  return fmt::format("deep{:02}.{}", rank, kDeepValues.at(value));
}

Image with_deep_channels(Image header) {
  header.channels.try_emplace(kDeepCountsChannel);
  for (size_t rank = 0; rank < kMostDeepSamples; ++rank) {
    for (size_t value = 0; value < kDeepValues.size(); ++value)
      header.channels.try_emplace(deep_channel(rank, value));
  }
  return header;
}

Image deep_header(const Image& flat) {
  Image header = flat.blank({});
  header.window = flat.window;
  header.keep_only({});
  header.exr = {};
  std::erase_if(header.attributes,
                [](const auto& entry) { return entry.first.starts_with("cryptomatte/"); });
  return with_deep_channels(std::move(header));
}

std::string deep_name_beside(const std::filesystem::path& flat) {
  if (!is_exr_name(flat)) return {};
  return std::filesystem::path(flat).replace_extension(".deep" + flat.extension().string());
}

std::string names_of_files(const std::string& flat, const Shot& shot) {
  const std::string deep = shot.aovs.deep ? deep_name_beside(flat) : "";
  return deep.empty() ? flat : fmt::format("{} and {}", flat, deep);
}

}  // namespace ferry
