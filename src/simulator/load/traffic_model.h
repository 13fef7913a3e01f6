#pragma once

#include "render/path/path.h"
#include "simulator/toy_scene.h"

namespace ferry::simulator {

// A scene of some thousands of tiny regions, which the farm stores, places and replicates like any
// other. No ray is really traced in it. Each region stands for one that is kRegionScale times as
// big, so a copy costs that many more visits, and takes that much longer to send.
inline constexpr uint32_t kRegionScale = 512;
inline constexpr uint64_t kModelRegionBytes = 4 * kKilobyte;
std::shared_ptr<const ToyScene> model_scene();
// The same regions, and the textures of model_textures.h.
std::shared_ptr<const ToyScene> textured_model_scene();

// Which regions the paths of one view visit, as a pure function of pixel and sample. The views are
// named after the harbor's shots, and imitate their hops and their hottest regions.
class TrafficModel {
 public:
  static constexpr uint32_t kSteps = 5;      // A path visits this many regions, with repeats.
  static constexpr uint32_t kCellSide = 16;  // The pixels of one cell see the same region.

  struct Shape {
    std::string_view name;
    double path_microseconds;
    double center;     // Of the regions in view, as a share of all of them.
    double span;       // If this is zero, no path leaves its home.
    float near_share;  // Of the steps, those that go to a neighbour of the last region,
    uint32_t reach;    // which is at most this far away.
    float hot_share;   // Those that go to a region that the whole frame needs, by Zipf's law.
    uint32_t hot_regions;
    double zipf_exponent;
    bool is_uneven = false;  // Whether its paths cost more in some parts of the image.
  };

  // Throws BadInput if there is no such view.
  static const TrafficModel& named(std::string_view name);
  // The model whose `shot` this is.
  static const TrafficModel& of(const Shot& shot);

  explicit TrafficModel(const Shape& shape);

  Shot shot() const;
  double step_microseconds() const { return shape_.path_microseconds / kSteps; }

  // What the pixel's paths cost, beside the usual.
  double relative_cost(const Shot& shot, Pixel pixel) const;
  // The share of that which a trail saves.
  double relight_saving(const Shot& shot, Pixel pixel) const;

  bool has_hops() const { return shape_.span > 0; }
  uint32_t first_region(const Shot& shot, Pixel pixel) const;
  // `dice` are 16 random bits.
  uint32_t next_region(uint32_t region, uint16_t dice) const {
    const Move move = moves_[dice >> 2];
    return min<uint32_t>((move.is_relative ? region : 0) + move.amount, regions_ - 1);
  }

 private:
  struct Move {
    int16_t amount = 0;
    bool is_relative = true;
  };

  static std::span<const TrafficModel> all();

  const Shape shape_;
  const uint32_t regions_;
  std::vector<Move> moves_;
};

}  // namespace ferry::simulator
