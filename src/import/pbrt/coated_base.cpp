#include "import/pbrt/coated_base.h"

#include <algorithm>
#include <mutex>

#include "base/math/elementary.h"
#include "import/pbrt/spectrum.h"

namespace ferry::pbrt {
namespace {

struct Coat {
  Rgb base_for(Rgb reflectance) const {
    const Rgb total = change_spectrum(saturate(reflectance), [&](double albedo) {
      double sum = 0;
      for (uint32_t i = 0; i < bounces; ++i) sum = albedo * (1 + returned * sum);
      return sum;
    });
    return total / (Rgb::gray(1) + total * static_cast<float>(returned));
  }

  double returned;  // The share of the base's light that the coat sends back to it.
  uint32_t bounces;
};

// A fit for every texel would take minutes, so a texture's are interpolated in a cube of colours.
// That is filled when the first texel is asked for.
class ColorCube {
 public:
  explicit ColorCube(Coat coat) : coat_(coat) {}

  Rgb base_for(Rgb reflectance) {
    std::call_once(filled_, [this] { fill(); });
    reflectance = saturate(reflectance);
    std::array<int, 3> cell;
    Rgb within;
    for (int i = 0; i < 3; ++i) {
      const float* low = std::upper_bound(kLevels + 1, kLevels + kSide - 1, reflectance[i]) - 1;
      cell[i] = static_cast<int>(low - kLevels);
      within[i] = (reflectance[i] - low[0]) / (low[1] - low[0]);
    }
    const auto along_red = [&](int green, int blue) {
      const Rgb* pair = &bases_[((cell[2] + blue) * kSide + cell[1] + green) * kSide + cell[0]];
      return mix(pair[0], pair[1], within.r);
    };
    return mix(mix(along_red(0, 0), along_red(1, 0), within.g),
               mix(along_red(0, 1), along_red(1, 1), within.g), within.b);
  }

 private:
  // The fit bends most at the edges of the gamut.
  static constexpr float kLevels[] = {0,     0.01f, 0.025f, 0.05f,  0.09f, 0.15f,
                                      0.23f, 0.33f, 0.45f,  0.57f,  0.68f, 0.78f,
                                      0.86f, 0.92f, 0.96f,  0.985f, 1};
  static constexpr int kSide = std::size(kLevels);

  void fill() {
    const auto level = [](int index) { return kLevels[index % kSide]; };
    for (int i = 0; i < kSide * kSide * kSide; ++i)
      bases_.push_back(coat_.base_for({level(i), level(i / kSide), level(i / kSide / kSide)}));
  }

  Coat coat_;
  std::once_flag filled_;
  std::vector<Rgb> bases_;
};

}  // namespace

Texture base_under_coat(const Surface& surface, uint32_t bounces) {
  constexpr double kDiffuseTransmittance = 0.91;  // Into the coat; it varies little with the index.
  constexpr double kTrappedPathLength = 5;        // Up and down again, in thicknesses.
  const Coat coat{max(0.0, 1 - kDiffuseTransmittance / square(max(1.0f, surface.coat_ior))) *
                      elementary::exp(-kTrappedPathLength * surface.coat_absorption),
                  bounces};
  const Texture& base = surface.base_color;
  if (!base.pattern) return {coat.base_for(base.factor)};
  const auto cube = std::make_shared<ColorCube>(coat);
  return combine(
      fmt::format("under a coat {} {}", coat.returned, bounces), TextureUse::kColor,
      [cube](Rgb color, Rgb, Rgb) { return cube->base_for(color); }, base);
}

}  // namespace ferry::pbrt
