#include "render/film/cryptomatte.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace ferry {
namespace {

constexpr std::string_view kName = "CryptoObject";
constexpr size_t kRanks = 6;

// A layer has two ranks, each an id and then its coverage.
std::string channel_name(size_t index) {
  return fmt::format("{}{:02}.{}", kName, index / 4, "RGBA"[index % 4]);
}

std::string attribute_name(std::string_view key) {
  return fmt::format("cryptomatte/{:07x}/{}", name_id(kName) >> 4, key);
}

}  // namespace

void add_cryptomatte_layers(Image& image) {
  for (size_t index = 0; index < 2 * kRanks; ++index)
    image.channels.try_emplace(channel_name(index));
  image.attributes[attribute_name("name")] = std::string(kName);
  image.attributes[attribute_name("hash")] = "MurmurHash3_32";
  image.attributes[attribute_name("conversion")] = "uint32_to_float32";
}

void add_cryptomatte_manifest(const NameList& objects, Image& image) {
  nlohmann::json manifest;
  const auto add = [&](std::string_view name) {
    manifest[std::string(name)] = fmt::format("{:08x}", name_id(name));
  };
  add(kNameOfShotLights);
  for (const std::string& name : objects.all()) add(name);
  image.attributes[attribute_name("manifest")] =
      manifest.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void develop_cryptomatte(const Mattes& mattes, const PixelRect& rect, uint32_t samples,
                         Image& image) {
  std::array<float*, 2 * kRanks> planes{};
  for (size_t index = 0; index < planes.size(); ++index) {
    planes[index] = image.channels.at(channel_name(index)).data();
    for (uint32_t y = rect.y0; y < rect.y1; ++y)
      std::fill_n(planes[index] + image.place_of(rect.x0, y), rect.width(), 0.0F);
  }
  std::optional<Pixel> last;
  size_t rank = 0;
  for (const Mattes::Cover& cover : mattes.ranked()) {
    rank = cover.pixel == last ? rank + 1 : 0;
    last = cover.pixel;
    if (rank >= kRanks) continue;
    const size_t place = image.place_of(cover.pixel.x, cover.pixel.y);
    planes[2 * rank][place] = std::bit_cast<float>(cover.object);
    planes[2 * rank + 1][place] = static_cast<float>(cover.samples) / static_cast<float>(samples);
  }
}

}  // namespace ferry
