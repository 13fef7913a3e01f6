#include "render/film.h"

#include "render/cryptomatte.h"
#include "shading/shot_json.h"

namespace ferry {
namespace {

constexpr int kAlpha = 3;
constexpr const char* kSamplesChannel = "samples";

}  // namespace

FilmLayout::FilmLayout(const Shot& shot)
    : aovs_(shot.aovs), groups_(shot), names_{"R", "G", "B", "A"} {
  if (aovs_.albedo) names_.insert(names_.end(), {"albedo.R", "albedo.G", "albedo.B"});
  if (aovs_.normal) names_.insert(names_.end(), {"normal.X", "normal.Y", "normal.Z"});
  if (aovs_.depth) names_.emplace_back("depth.Z");
  ungrouped_ = static_cast<uint32_t>(names_.size());
  channel_count_ = ungrouped_ + 3 * static_cast<uint32_t>(groups_.names().size() - 1);
  FERRY_ASSERT(channel_count_ <= kMaxChannels);
  if (!aovs_.light_groups) return;
  for (const std::string& group : groups_.names()) {
    for (const char channel : {'R', 'G', 'B'})
      names_.push_back(fmt::format("light_{}.{}", group, channel));
  }
}

size_t FilmLayout::pixel_bytes() const {
  return channel_count_ * sizeof(Sum) +
         (has_mattes() ? Mattes::kSamplesInARound * sizeof(Mattes::Cover) : 0);
}

uint32_t FilmLayout::add_first_hit(const FirstHit& hit, Sum* pixel) const {
  Sum* sum = pixel + kAlpha;
  *sum++ += to_sum(1);
  for (int i = 0; i < 3 && aovs_.albedo; ++i) *sum++ += to_sum(hit.albedo[i]);
  for (int i = 0; i < 3 && aovs_.normal; ++i) *sum++ += to_sum(hit.normal[i]);
  if (aovs_.depth) *sum += to_sum(hit.depth);
  return ungrouped_;
}

void FilmLayout::develop(const Sum* pixel, uint32_t samples, std::span<float> values) const {
  const auto mean = [](Sum sum, double weight) {
    return weight > 0 ? static_cast<float>(static_cast<double>(sum) / weight) : 0;
  };
  const double all = samples * 0x1p40;
  for (uint32_t i = kAlpha; i < ungrouped_; ++i) {
    const bool is_depth = aovs_.depth && i + 1 == ungrouped_;
    values[i] = mean(pixel[i], is_depth ? static_cast<double>(pixel[kAlpha]) : all);
  }
  for (uint32_t i = 0; i < 3; ++i) {
    Sum beauty = 0;
    for (size_t group = 0; group < groups_.names().size(); ++group) {
      const Sum light = pixel[first_of(static_cast<LightGroup>(group)) + i];
      if (aovs_.light_groups) values[ungrouped_ + 3 * group + i] = mean(light, all);
      beauty += light;
    }
    values[i] = mean(beauty, all);
  }
}

void TileSums::add(const TileSums& rows) {
  FERRY_ASSERT(rows.rect_.x0 == rect_.x0 && rows.rect_.x1 == rect_.x1 &&
               rows.rect_.y0 >= rect_.y0 && rows.rect_.y1 <= rect_.y1 &&
               rows.channel_count_ == channel_count_);
  Sum* total = at({static_cast<uint16_t>(rect_.x0), static_cast<uint16_t>(rows.rect_.y0)});
  for (const Sum sum : rows.sums_) *total++ += sum;
  for (const Mattes::Cover& cover : rows.mattes_.ranked()) mattes_.add(cover);
}

Image image_header(const Shot& shot, const BlobId& scene) {
  Image image{shot.width, shot.height, shot.window()};
  const FilmLayout layout(shot);
  for (const std::string& name : layout.names()) image.channels.try_emplace(name);
  image.channels.try_emplace(kSamplesChannel);
  image.attributes = {{"ferry:scene", scene.hex()},
                      {"ferry:seed", std::to_string(shot.seed)},
                      {"ferry:samples", static_cast<int>(shot.samples)},
                      {"ferry:bounces", static_cast<int>(shot.bounces)},
                      {"ferry:camera", camera_to_json(shot.camera)}};
  if (layout.has_mattes()) add_cryptomatte_layers(image);
  return image;
}

Image blank_image(const Shot& shot, const BlobId& scene) {
  Image image = image_header(shot, scene);
  image.allocate();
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
  std::vector<float> values(planes.size());
  for (uint32_t y = rect.y0; y < rect.y1; ++y) {
    for (uint32_t x = rect.x0; x < rect.x1; ++x, pixel += tile.channel_count()) {
      const size_t place = image.place_of(x, y);
      layout.develop(pixel, samples, values);
      for (size_t channel = 0; channel < planes.size(); ++channel)
        planes[channel][place] = values[channel];
      counts[place] = static_cast<float>(samples);
    }
  }
  if (layout.has_mattes()) develop_cryptomatte(tile.mattes(), rect, samples, image);
}

}  // namespace ferry
