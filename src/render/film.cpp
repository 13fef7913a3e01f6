#include "render/film.h"

#include "shading/shot_json.h"

namespace ferry {
namespace {

constexpr int kAlpha = 3;
constexpr const char* kSamplesChannel = "samples";

}  // namespace

FilmLayout::FilmLayout(const Aovs& aovs) : aovs_(aovs), names_{"R", "G", "B", "A"} {
  if (aovs.albedo) names_.insert(names_.end(), {"albedo.R", "albedo.G", "albedo.B"});
  if (aovs.normal) names_.insert(names_.end(), {"normal.X", "normal.Y", "normal.Z"});
  if (aovs.depth) names_.emplace_back("depth.Z");
  FERRY_ASSERT(names_.size() <= kMaxChannels);
}

void FilmLayout::add_first_hit(const FirstHit& hit, Sum* pixel) const {
  Sum* sum = pixel + kAlpha;
  *sum++ += to_sum(1);
  for (int i = 0; i < 3 && aovs_.albedo; ++i) *sum++ += to_sum(hit.albedo[i]);
  for (int i = 0; i < 3 && aovs_.normal; ++i) *sum++ += to_sum(hit.normal[i]);
  if (aovs_.depth) *sum += to_sum(hit.depth);
}

void FilmLayout::develop(const Sum* pixel, uint32_t samples, std::span<float> values) const {
  for (uint32_t channel = 0; channel < channel_count(); ++channel) {
    const bool is_depth = aovs_.depth && channel + 1 == channel_count();
    const double weight = is_depth ? static_cast<double>(pixel[kAlpha]) : samples * 0x1p40;
    values[channel] =
        weight > 0 ? static_cast<float>(static_cast<double>(pixel[channel]) / weight) : 0;
  }
}

Image blank_image(const Shot& shot, const BlobId& scene) {
  Image image{shot.width, shot.height, shot.window()};
  const FilmLayout layout(shot.aovs);
  for (const std::string& name : layout.names()) image.channels[name].resize(image.window.area());
  image.channels[kSamplesChannel].resize(image.window.area());
  image.attributes = {{"ferry:scene", scene.hex()},
                      {"ferry:seed", std::to_string(shot.seed)},
                      {"ferry:samples", static_cast<int>(shot.samples)},
                      {"ferry:bounces", static_cast<int>(shot.bounces)},
                      {"ferry:camera", camera_to_json(shot.camera)}};
  return image;
}

void develop(const FilmLayout& layout, const TileSums& tile, uint32_t samples, Image& image) {
  const PixelRect& rect = tile.rect();
  const PixelRect& window = image.window;
  FERRY_ASSERT(rect.x0 >= window.x0 && rect.y0 >= window.y0 && rect.x1 <= window.x1 &&
               rect.y1 <= window.y1);
  FERRY_ASSERT(tile.channel_count() == layout.channel_count());
  std::vector<float*> planes;
  for (const std::string& name : layout.names()) planes.push_back(image.channels.at(name).data());
  float* counts = image.channels.at(kSamplesChannel).data();

  const Sum* pixel = tile.sums().data();
  std::array<float, FilmLayout::kMaxChannels> values{};
  for (uint32_t y = rect.y0; y < rect.y1; ++y) {
    for (uint32_t x = rect.x0; x < rect.x1; ++x, pixel += planes.size()) {
      const size_t place = size_t{y - window.y0} * window.width() + (x - window.x0);
      layout.develop(pixel, samples, values);
      for (size_t channel = 0; channel < planes.size(); ++channel)
        planes[channel][place] = values[channel];
      counts[place] = static_cast<float>(samples);
    }
  }
}

}  // namespace ferry
