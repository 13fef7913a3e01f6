#include "render/film/hit_layers.h"

#include "shading/shot/primvar_layers.h"

namespace ferry {
namespace {

struct KindOfHitLayer {
  bool Aovs::*wants_mean;
  bool Aovs::*wants_closest;  // Null if the layer can only be a mean.
  // The rest are as in HitLayer.
  std::string_view name;
  std::string_view letters;
  bool is_length;
  decltype(HitLayer::value) value;
};

constexpr KindOfHitLayer kHitLayers[] = {
    {&Aovs::albedo, nullptr, "albedo", "RGB", false,
     [](const FirstHit& hit, int i) { return hit.albedo[i]; }},
    {&Aovs::normal, &Aovs::closest_normal, "normal", "XYZ", false,
     [](const FirstHit& hit, int i) { return hit.normal[i]; }},
    {&Aovs::depth, &Aovs::closest_depth, "depth", "Z", true,
     [](const FirstHit& hit, int) { return hit.depth; }},
    {&Aovs::position, &Aovs::closest_position, "position", "XYZ", true,
     [](const FirstHit& hit, int i) { return hit.position[i]; }},
    {&Aovs::motion, &Aovs::closest_motion, "motion", "XY", true,
     [](const FirstHit& hit, int i) { return i == 0 ? hit.motion.x : hit.motion.y; }},
};

template <size_t kPlace>
float primvar_at(const FirstHit& hit, int channel) {
  return hit.details.primvars[kPlace][channel];
}

std::vector<HitLayer> hit_layers_of(const Aovs& aovs, bool are_closest) {
  std::vector<HitLayer> layers;
  for (const auto& [wants_mean, wants_closest, name, letters, is_length, value] : kHitLayers) {
    const bool has_closest = wants_closest != nullptr && aovs.*wants_closest;
    if (!(are_closest ? has_closest : aovs.*wants_mean)) continue;
    layers.push_back({std::string(name), letters, is_length, value});
    if (has_closest && !are_closest) layers.back().name += kMeanSuffix;
  }
  constexpr std::array kValues = {primvar_at<0>, primvar_at<1>, primvar_at<2>, primvar_at<3>};
  static_assert(kValues.size() == kMostPrimvarLayers);
  for (size_t place = 0; const PrimvarLayer& layer : primvar_layers_of(aovs)) {
    const auto value = kValues.at(place++);
    if (layer.is_closest == are_closest)
      layers.push_back({layer.name, layer.letters(), true, value});
  }
  return layers;
}

}  // namespace

std::vector<HitLayer> mean_layers_of(const Aovs& aovs) { return hit_layers_of(aovs, false); }

std::vector<HitLayer> closest_layers_of(const Aovs& aovs) { return hit_layers_of(aovs, true); }

}  // namespace ferry
