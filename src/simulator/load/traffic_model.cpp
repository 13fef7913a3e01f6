#include "simulator/load/traffic_model.h"

#include <algorithm>
#include <cmath>

#include "base/math/elementary.h"
#include "simulator/load/model_textures.h"

namespace ferry::simulator {
namespace {

constexpr uint32_t kCrates = 16'000;
constexpr uint32_t kMoves = 1 << 14;

// A production shot is only a cost: the seconds of rendering that its working frame of 1920 x 1080
// x 16 took on 400 real cores. That is about three fifths of a frame's time, and the rest stands
// for the hops. See journal/a-department.md.
constexpr TrafficModel::Shape measured(std::string_view name, double rendering_seconds) {
  return {name, rendering_seconds / 0.6 * 400e6 / (1920 * 1080 * 16), 0.5, 0, 0, 0, 0, 0, 0};
}

constexpr auto kShapes = std::to_array<TrafficModel::Shape>({
    {"waterfront", 8, 0.5, 0.1, 0.15F, 3, 0.4F, 600, 1.6},
    {"aerial", 9, 0.45, 0.8, 0.4F, 6, 0.15F, 1200, 1.0},
    {"market", 18, 0.52, 0.04, 0.2F, 8, 0.8F, 900, 0.4},
    measured("regatta", 4.0),
    measured("tavern", 4.7),
    measured("grove", 3.5),
    measured("cloud", 11.5),
    measured("fur", 11.0),
    {"skyline", 8, 0.5, 0.1, 0.15F, 3, 0.4F, 600, 1.6, true},
    {"field", 8, 0.5, 0, 0, 0, 0, 0, 0, true},
});

// Interleaves the bits, so that cells which are close on the screen get numbers that are close.
uint32_t morton_code(uint32_t x, uint32_t y) {
  uint32_t code = 0;
  for (int bit = 0; bit < 8; ++bit)
    code |= (x >> bit & 1) << 2 * bit | (y >> bit & 1) << (2 * bit + 1);
  return code;
}

// A number below 8 that is the same all over one of `columns` x `columns` parts of the image.
uint32_t dice_of_part(const Shot& shot, Pixel pixel, uint32_t columns) {
  return hash_of(columns, pixel.x * columns / shot.width, pixel.y * columns / shot.height) % 8;
}

}  // namespace

std::shared_ptr<const ToyScene> model_scene() {
  static const auto scene =
      std::make_shared<const ToyScene>(bake_crates("model", kCrates, kModelRegionBytes));
  return scene;
}

std::shared_ptr<const ToyScene> textured_model_scene() {
  return std::make_shared<const ToyScene>(
      bake_crates("model", kCrates, kModelRegionBytes, kModelTextures, kModelTextureSide));
}

std::span<const TrafficModel> TrafficModel::all() {
  static const std::vector<TrafficModel> models(kShapes.begin(), kShapes.end());
  return models;
}

const TrafficModel& TrafficModel::named(std::string_view name) {
  for (const TrafficModel& model : all()) {
    if (model.shape_.name == name) return model;
  }
  throw BadInput("there is no view called '{}'", name);
}

const TrafficModel& TrafficModel::of(const Shot& shot) {
  return all()[static_cast<size_t>(shot.camera.position.x)];
}

TrafficModel::TrafficModel(const Shape& shape)
    : shape_(shape),
      regions_(static_cast<uint32_t>(model_scene()->index->regions().size())),
      moves_(kMoves) {
  std::vector<double> ends;
  double total = 0;
  for (uint32_t rank = 1; rank <= shape.hot_regions; ++rank)
    ends.push_back(total += elementary::pow<double>(rank, -shape.zipf_exponent));
  Random random(1);
  for (Move& move : moves_) {
    const float kind = random.uniform();
    if (kind < shape.near_share) {
      move.amount = static_cast<int16_t>(random.below(2 * shape.reach + 1) - shape.reach);
    } else if (kind < shape.near_share + shape.hot_share) {
      // The hottest regions are neighbours, so a few workers serve them all.
      const auto rank = std::ranges::lower_bound(ends, total * random.uniform()) - ends.begin();
      const auto center = static_cast<int64_t>(shape.center * regions_);
      move = {static_cast<int16_t>(center + (rank % 2 == 0 ? rank : -rank)), false};
    }
  }
}

Shot TrafficModel::shot() const {
  Shot shot;
  shot.camera.position = {static_cast<double>(this - all().data()), 5, 11};
  shot.lights = {{"sky", EnvironmentLight{}}};
  shot.bounces = 8;
  shot.clamp = 10;  // As in the harbor's shots.
  return shot;
}

// The top fifth is sky. The rest has large parts and small ones, whose costs differ 25-fold.
double TrafficModel::relative_cost(const Shot& shot, Pixel pixel) const {
  constexpr std::array kFactors{0.5, 0.6, 0.7, 0.8, 1.0, 1.2, 1.6, 2.5};
  if (!shape_.is_uneven) return 1;
  if (pixel.y < shot.height / 5) return 0.1;
  return kFactors[dice_of_part(shot, pixel, 5)] * kFactors[dice_of_part(shot, pixel, 23)];
}

// What is left depends on where the new shadows fall.
double TrafficModel::relight_saving(const Shot& shot, Pixel pixel) const {
  if (shape_.is_uneven) return 0.1 + 0.1 * dice_of_part(shot, pixel, 7);
  return 0.4 + 0.03 * static_cast<double>(hash_of(pixel.x / 128, pixel.y / 128) % 11);
}

uint32_t TrafficModel::first_region(const Shot& shot, Pixel pixel) const {
  const uint32_t code = morton_code(pixel.x / kCellSide * kCellSide * 256 / shot.width,
                                    pixel.y / kCellSide * kCellSide * 256 / shot.height);
  const double place = shape_.center + shape_.span * (code / 65536.0 - 0.5);
  return static_cast<uint32_t>(place * regions_);
}

}  // namespace ferry::simulator
