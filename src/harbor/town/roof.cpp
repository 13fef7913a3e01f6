#include "harbor/modelling/noise.h"
#include "harbor/town/buildings.h"

namespace ferry::harbor {
namespace {

constexpr float kOverhang = 0.45f;
constexpr float kTileWidth = 0.36f;

// Ribs of pantiles that no one laid quite straight, on rafters that have sagged.
void add_slope(Model& model, const Frame& frame, const Roof& roof) {
  const int ribs = static_cast<int>((roof.length + 0.4f) / kTileWidth) + 1;
  const int columns = max(1, ribs * model.by_detail({0, 0, 0, 3, 3}));
  const int rows = model.by_detail({1, 1, 1, 2, 5});
  const float run = roof.span / 2 + kOverhang;
  const float pitch = roof.rise / (roof.span / 2);
  const float slope_length = run * std::sqrt(1 + square(pitch));
  const uint64_t seed = hash_of(static_cast<int>(frame.origin.x), static_cast<int>(frame.origin.z));
  model.sheet(roof.tiles, frame, columns, rows, [&](float s, float t) {
    const float along = s * ribs * kTileWidth;
    const float z = kOverhang - t * run;
    const float uneven = 0.05f * fractal_noise(along * 1.5f, t * 6, 1, seed) * (1 - t);
    const float lift =
        0.06f - 0.05f * cosine(s * ribs) + uneven - 0.25f * t * (1 - t) * s * (1 - s);
    return SheetPoint{{s * (roof.length + 0.4f) - 0.2f, lift - z * pitch, z},
                      {along, t * slope_length}};
  });
}

}  // namespace

void add_roof(Model& model, const Frame& frame, const Roof& roof) {
  Frame eaves = frame;
  for (int side = 0; side < 2; ++side) {
    add_slope(model, eaves, roof);
    const Frame end = eaves.around_corner(roof.length);
    const float peak = roof.span / 2;
    model.quad(roof.gable, end,
               {{{0, 0, 0},
                 {roof.span, 0, 0},
                 {peak + 0.01f, roof.rise, 0},
                 {peak - 0.01f, roof.rise, 0}}});
    eaves = end.around_corner(roof.span);
  }
  if (model.detail() < 2) return;
  const Vec3f ridge = {-0.2f, roof.rise + 0.04f, -roof.span / 2};
  model.pole(roof.tiles, frame, ridge, ridge + Vec3f{roof.length + 0.4f, 0, 0}, 0.14f, 0.14f);
}

Look random_tiles(Random& random) {
  constexpr auto kClays = std::to_array<Rgb>({{0.68f, 0.27f, 0.13f},
                                              {0.74f, 0.34f, 0.17f},
                                              {0.58f, 0.23f, 0.13f},
                                              {0.72f, 0.42f, 0.25f},
                                              {0.66f, 0.3f, 0.17f},
                                              {0.3f, 0.32f, 0.37f}});
  return {Finish::kRoofTiles, pick(kClays, random), random.below(2)};
}

}  // namespace ferry::harbor
