#include "render/film/film.h"

#include "render/image/deep_image.h"
#include "render/image/frame_attributes.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry {
namespace {

constexpr const char* kSamplesChannel = "samples";

}  // namespace

void TileSums::add(const TileSums& rows) {
  FERRY_ASSERT(rows.rect_.x0 == rect_.x0 && rows.rect_.x1 == rect_.x1 &&
               rows.rect_.y0 >= rect_.y0 && rows.rect_.y1 <= rect_.y1 &&
               rows.channel_count_ == channel_count_);
  Sum* total = at({static_cast<uint16_t>(rect_.x0), static_cast<uint16_t>(rows.rect_.y0)});
  for (const Sum sum : rows.sums_) *total++ += sum;
  parts_.merge(rows.parts_);
}

Image image_header(const Shot& shot, const BlobId& scene) {
  Image image{.width = shot.width,
              .height = shot.height,
              .window = shot.window(),
              .overscan = shot.overscan_in_use(),
              .color_space = shot.color_space,
              .has_transparent_sky = shot.transparent_sky,
              .pixel_aspect = to_float(shot.camera.pixel_aspect),
              .exr = shot.exr};
  const FilmLayout layout(shot);
  for (const FilmLayout::Channel& channel : layout.channels()) {
    image.channels.try_emplace(channel.name);
    // A half has three digits, which are too few for a depth or a position.
    if (shot.half_floats && channel.source != FilmLayout::Channel::Source::kMeanOverHits)
      image.half_channels.insert(channel.name);
  }
  image.channels.try_emplace(kSamplesChannel);
  image.attributes = {{"ferry:scene", scene.hex()},
                      {"ferry:seed", std::to_string(shot.seed)},
                      {"ferry:samples", static_cast<int>(shot.samples)},
                      {"ferry:bounces", static_cast<int>(shot.bounces)}};
  add_frame_attributes(shot, image);
  if (const uint32_t paths = training_paths(shot); paths > 0) {
    image.attributes["ferry:light_cache"] =
        shot.light_cache == LightCacheMode::kDeep ? "deep" : "on";
    image.attributes["ferry:light_cache_paths"] = static_cast<int>(paths);
  }
  layout.parts().describe(image);
  return image;
}

Image header_of_both(const Shot& shot, const BlobId& scene) {
  const Image flat = image_header(shot, scene);
  return shot.aovs.deep ? with_deep_channels(flat) : flat;
}

Image blank_image(const Shot& shot, const BlobId& scene) {
  return image_header(shot, scene).blank(shot.window());
}

void develop(const FilmLayout& layout, const TileSums& tile, uint32_t samples, Image& image) {
  const PixelRect& rect = tile.rect();
  const PixelRect& window = image.window;
  FERRY_ASSERT(rect.x0 >= window.x0 && rect.y0 >= window.y0 && rect.x1 <= window.x1 &&
               rect.y1 <= window.y1);
  FERRY_ASSERT(tile.channel_count() == layout.channel_count() &&
               tile.parts().size() == layout.parts().size());
  if (has_deep_channels(image)) {
    tile.parts().develop_deep(rect, samples, image);
    if (!image.channels.contains(kSamplesChannel)) return;
  }
  std::vector<float*> planes;
  for (const FilmLayout::Channel& channel : layout.channels())
    planes.push_back(image.channels.at(channel.name).data());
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
  tile.parts().develop(rect, samples, image);
  image.round_halves(rect);
}

Image deep_tile(const FilmLayout& layout, const TileSums& tile, uint32_t samples) {
  Image image = with_deep_channels({.window = tile.rect()});
  image.allocate();
  develop(layout, tile, samples, image);
  return image;
}

}  // namespace ferry
