#include "harbor/market/hall.h"

#include "base/math/hilbert.h"
#include "base/sampling/random.h"

namespace ferry::harbor {
namespace {

constexpr float kCellsPerSection = 7.1f;  // Of the whole city.
constexpr float kRise = 0.52f;            // As a share of the span.

}  // namespace

bool Hall::Section::contains(Vec2f point) const {
  return point.x >= lower.x && (point.x < upper.x || upper.x == 1) && point.y >= lower.y &&
         (point.y < upper.y || upper.y == 1);
}

Hall::Hall(const CityPlan& plan)
    : seed_(hash_of(plan.seed(), Use::kMarket)),
      floor_(Frame::at(plan.corner(plan.market().first) + Vec3f{0, CityPlan::kQuayLevel, 0})),
      length_(plan.market().columns() * CityPlan::kCellSide),
      span_(plan.market().rows() * CityPlan::kCellSide) {
  const float sections = square(plan.limits().columns()) / kCellsPerSection;
  rows_ = static_cast<uint32_t>(std::sqrt(sections * span_ / length_) + 0.5f);
  columns_ = static_cast<uint32_t>(sections / rows_);
}

Vec3f Hall::on_vault(float x, float over, float drop) const {
  const auto [s, c] = elementary::sin_cos_turns(mix(0.03f, 0.47f, over));
  const auto [s0, c0] = elementary::sin_cos_turns(0.03f);
  return {x, kSpring + (kRise * span_ - drop) * (s - s0) / (1 - s0),
          span_ / 2 + (span_ / 2 - drop) * c / c0};
}

std::vector<Vec2f> Hall::roofed_ranges(float from, float to) {
  std::vector<Vec2f> ranges;
  if (from < 0.5f - kSkylight) ranges.push_back({from, min(to, 0.5f - kSkylight)});
  if (to > 0.5f + kSkylight) ranges.push_back({max(from, 0.5f + kSkylight), to});
  return ranges;
}

std::vector<Vec2f> Hall::hooks() const {
  const int across = static_cast<int>(span_ / (2 * kBay));
  std::vector<Vec2f> hooks;
  for (int bay = 0; bay < bays(); ++bay) {
    for (int i = 0; i < across; ++i)
      hooks.push_back({(bay + 0.5f) / bays(), mix(0.14f, 0.86f, (i + 0.5f) / across)});
  }
  return hooks;
}

Bulb Hall::bulb_under(Vec2f hook) const {
  const Vec3f top = on_vault(hook.x * length_, hook.y, 0);
  return {floor_.point({top.x, 0.36f * top.y, top.z}), 0.4f};
}

std::vector<Hall::Section> Hall::sections() const {
  const auto corner = [&](float column, float row) {
    return Vec2f{column / columns_, row / rows_};
  };
  std::vector<Section> sections;
  for (const uint32_t place : hilbert_order(columns_, rows_)) {
    const uint32_t column = place % columns_;
    const uint32_t row = place / columns_;
    sections.push_back({corner(column, row), corner(column + 1, row + 1), hash_of(seed_, place)});
  }
  return sections;
}

}  // namespace ferry::harbor
