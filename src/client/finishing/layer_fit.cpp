#include "client/finishing/layer_fit.h"

#include <tbb/parallel_for.h>

#include <algorithm>

#include "base/math/wide.h"
#include "render/image/layer_names.h"

namespace ferry {
namespace {

using Strand = DenoisePlan::Strand;

// A strand that should be empty shrinks only as one over this.
constexpr int kSweeps = 64;
constexpr size_t kPixelsAtOnce = sizeof(Floats) / sizeof(float);
// A layer counts as at least this share of the beauty, so that no sum is zero.
constexpr float kLeastShare = 1e-12f;

// Whether the noisy layers are all of the beauty, to the rounding of halves.
bool are_the_whole(const Strand& family, const DenoisePlan& plan, const Image& image) {
  for (int channel = 0; channel < 3; ++channel) {
    std::vector<const float*> planes;
    for (size_t layer = 0; layer < plan.layers.size(); ++layer) {
      if (family[layer])
        planes.push_back(image.channels.at(color_channels(plan.layers[layer])[channel]).data());
    }
    const std::vector<float>& beauty = image.channels.at(color_channels("")[channel]);
    for (size_t i = 0; i < beauty.size(); ++i) {
      float rest = beauty[i];
      for (const float* plane : planes) rest -= plane[i];
      if (std::abs(rest) > 2e-3f * std::abs(beauty[i]) + 1e-5f) return false;
    }
  }
  return true;
}

// Leaves out the strands that this image shows to have no light: those of a black layer, and those
// outside any layers that share no strand and are all of the beauty.
std::vector<Strand> lit_strands(const DenoisePlan& plan, const Image& image) {
  const size_t count = plan.layers.size();
  std::vector<Strand> strands = plan.strands;
  const auto drop = [&](const auto& is_dark) {
    if (!std::ranges::all_of(strands, is_dark)) std::erase_if(strands, is_dark);
  };
  for (size_t layer = 0; layer < count; ++layer) {
    if (is_black(image, plan.layers[layer])) drop([&](const Strand& one) { return one[layer]; });
  }
  for (size_t first = 0; first < count; ++first) {
    Strand family;
    for (size_t step = 0; step < count; ++step) {
      const size_t layer = (first + step) % count;
      family[layer] = std::ranges::none_of(
          strands, [&](const Strand& one) { return one[layer] && (one & family).any(); });
    }
    const auto is_outside = [&](const Strand& one) { return (one & family).none(); };
    if (std::ranges::any_of(strands, is_outside) && are_the_whole(family, plan, image))
      drop(is_outside);
  }
  return strands;
}

// Iterative proportional fitting: each layer in turn scales its strands to its own value.
class LayerFit {
 public:
  LayerFit(const std::vector<Strand>& strands, size_t layers) : members_(layers + 1) {
    for (uint32_t strand = 0; strand < strands.size(); ++strand) {
      for (size_t layer = 0; layer <= layers; ++layer) {
        if (layer == layers || strands[strand][layer]) members_[layer].push_back(strand);
      }
    }
  }

  // `shares` has each layer's share of the beauty, and then a one for the beauty itself.
  void fit(std::span<Floats> shares) const {
    std::vector<Floats> strands(members_.back().size(), 1);
    const auto sum_of = [&](size_t layer) {
      Floats sum = 0;
      for (const uint32_t strand : members_[layer]) sum = sum + strands[strand];
      return sum;
    };
    for (int sweep = 0; sweep < kSweeps; ++sweep) {
      for (size_t layer = 0; layer < shares.size(); ++layer) {
        if (members_[layer].empty()) continue;
        const Floats factor = shares[layer] / sum_of(layer);
        for (const uint32_t strand : members_[layer])
          strands[strand] = max(strands[strand] * factor, kLeastShare * kLeastShare);
      }
    }
    for (size_t layer = 0; layer + 1 < shares.size(); ++layer) shares[layer] = sum_of(layer);
  }

 private:
  std::vector<std::vector<uint32_t>> members_;  // The strands of each layer, and then all.
};

}  // namespace

bool is_black(const Image& image, const std::string& layer) {
  return std::ranges::all_of(color_channels(layer), [&](const std::string& channel) {
    return std::ranges::all_of(image.channels.at(channel), [](float value) { return value == 0; });
  });
}

void fit_layers_to_beauty(const DenoisePlan& plan, Image& image) {
  if (plan.layers.empty()) return;
  const LayerFit fitting(lit_strands(plan, image), plan.layers.size());
  const size_t pixels = image.window.area();
  for (int channel = 0; channel < 3; ++channel) {
    const float* beauty = image.channels.at(color_channels(kDenoisedLayer)[channel]).data();
    std::vector<float*> planes;
    for (const std::string& layer : plan.layers)
      planes.push_back(image.channels.at(color_channels(denoised_name_of(layer))[channel]).data());
    tbb::parallel_for(size_t{0}, pixels, kPixelsAtOnce, [&](size_t first) {
      const size_t count = min(kPixelsAtOnce, pixels - first);
      const auto load = [&](const float* plane) {
        std::array<float, kPixelsAtOnce> lanes{};
        std::copy_n(plane + first, count, lanes.begin());
        return std::bit_cast<Floats>(lanes);
      };
      const Floats whole = load(beauty);
      std::vector<Floats> shares(planes.size() + 1, 1);
      for (size_t layer = 0; layer < planes.size(); ++layer) {
        shares[layer] =
            clamp(load(planes[layer]) / max(whole, kLeastShare), kLeastShare, 1 / kLeastShare);
      }
      fitting.fit(shares);
      for (size_t layer = 0; layer < planes.size(); ++layer) {
        const auto lanes = std::bit_cast<std::array<float, kPixelsAtOnce>>(shares[layer] * whole);
        std::copy_n(lanes.begin(), count, planes[layer] + first);
      }
    });
  }
}

}  // namespace ferry
