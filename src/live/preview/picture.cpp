#include "live/preview/picture.h"

#include <tbb/parallel_for.h>

#include <cstring>

#include "base/hash.h"
#include "base/texel_image.h"
#include "render/image/tone_map.h"
#include "shading/lights/light_groups.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

struct Layer {
  Layer(const Image& image, const std::string& prefix, Rgb times)
      : red(image.channels.at(prefix + "R").data()),
        green(image.channels.at(prefix + "G").data()),
        blue(image.channels.at(prefix + "B").data()),
        factor(times),
        space(image.color_space) {}

  // In Rec. 709, as the factor is.
  Rgb operator[](size_t pixel) const {
    return to_rec709({red[pixel], green[pixel], blue[pixel]}, space) * factor;
  }

  const float* red;
  const float* green;
  const float* blue;
  Rgb factor;
  ColorSpace space;
};

bool has_layer(const Image& image, const std::string& group) {
  return image.channels.contains("light_" + group + ".R");
}

// From the mix that a group was rendered in to the one that is wanted.
Rgb ratio(const Mix::value_type& rendered, const Mix& wanted) {
  const auto found = wanted.find(rendered.first);
  Rgb ratio = Rgb::gray(1);
  for (int i = 0; i < 3 && found != wanted.end(); ++i) {
    if (rendered.second[i] > 0) ratio[i] = found->second[i] / rendered.second[i];
  }
  return ratio;
}

// If all groups change alike, the beauty serves. It is then exact where nothing has changed.
bool changes_evenly(const Mix& rendered, const Mix& wanted) {
  return std::ranges::all_of(rendered, [&](const auto& group) {
    return ratio(group, wanted) == ratio(*rendered.begin(), wanted);
  });
}

std::vector<Layer> layers_to_add(const Picture& picture, const Mix& wanted) {
  const Image& image = picture.image;
  const Mix::value_type& first = *picture.mix.begin();
  if (changes_evenly(picture.mix, wanted)) return {{image, "", ratio(first, wanted)}};
  if (!has_layer(image, first.first)) return {{image, "", Rgb::gray(1)}};
  std::vector<Layer> layers;
  for (const auto& group : picture.mix)
    layers.emplace_back(image, "light_" + group.first + ".", ratio(group, wanted));
  return layers;
}

Rgb sum_at(const std::vector<Layer>& layers, size_t pixel) {
  Rgb light;
  for (const Layer& layer : layers) light += layer[pixel];
  return light;
}

}  // namespace

Mix mix_of(const Shot& shot) {
  const auto exposure = static_cast<float>(shot.camera.exposure);
  Mix mix;
  for (const std::string_view group : group_names(shot)) mix.emplace(group, Rgb::gray(exposure));
  for (const GroupSetting& group : shot.groups)
    mix[group.name] = group.tint * (group.gain * exposure);
  return mix;
}

uint64_t hash_without_mix(Shot shot) {
  shot.groups.clear();
  shot.camera.exposure = 1;
  return hash_bytes(bytes_of(shot_to_json(shot)));
}

bool Picture::can_show(const Mix& wanted) const {
  for (const auto& [group, factor] : wanted) {
    const auto rendered = mix.find(group);
    if (rendered == mix.end()) return false;
    for (int i = 0; i < 3; ++i) {
      if (factor[i] > 0 && rendered->second[i] == 0) return false;
    }
  }
  return has_layer(image, mix.begin()->first) || changes_evenly(mix, wanted);
}

Picture Picture::remixed(const Mix& wanted) const {
  const std::vector<Layer> layers = layers_to_add(*this, wanted);
  Picture flat{{.width = image.width,
                .height = image.height,
                .window = image.window,
                .channels = {{"R", {}}, {"G", {}}, {"B", {}}}},
               samples,
               wanted};
  flat.image.allocate();
  const std::array planes = {flat.image.channels["R"].data(), flat.image.channels["G"].data(),
                             flat.image.channels["B"].data()};
  for (size_t pixel = 0; pixel < image.window.area(); ++pixel) {
    const Rgb light = sum_at(layers, pixel);
    for (int i = 0; i < 3; ++i) planes[i][pixel] = light[i];
  }
  return flat;
}

std::string Picture::develop(const Mix& wanted, const DisplayTable* display) const {
  const std::vector<Layer> layers = layers_to_add(*this, wanted);
  std::string pixels(4 * image.window.area(), 0);
  tbb::parallel_for(size_t{0}, size_t{image.window.area()}, [&](size_t pixel) {
    const Rgb light = sum_at(layers, pixel);
    const uint32_t texel = display
                               ? encode_texel(TexelFormat::kLinear8, {display->signal_of(light)})
                               : encode_texel(TexelFormat::kSrgb8, {tone_map(light)});
    std::memcpy(&pixels[4 * pixel], &texel, 4);
  });
  return pixels;
}

}  // namespace ferry
