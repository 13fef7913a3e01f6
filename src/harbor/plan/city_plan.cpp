#include "harbor/plan/city_plan.h"

#include "base/error.h"
#include "base/math/hilbert.h"
#include "harbor/modelling/noise.h"

namespace ferry::harbor {
namespace {

constexpr District kTerminal = {{2, 0}, {14, 1}};
constexpr District kBerths = {{2, 1}, {14, 2}};
constexpr District kWarehouses = {{2, -1}, {14, 0}};
constexpr District kOldTown = {{-2, -4}, {4, 0}};
constexpr Cell kCathedral = {0, -3};

// Starts at `slope` and levels off toward `height`.
float hill(float distance, float slope, float height) {
  const float rise = max(0.0f, distance) * slope;
  return rise * height / (rise + height);
}

}  // namespace

CityPlan::CityPlan(int side, uint64_t seed) : seed_(seed) {
  FERRY_ASSERT(side >= kMinSide && side % 2 == 0);
  const int sea_rows = clamp(side / 6, 3, 12);
  limits_ = {{-side / 2, sea_rows - side}, {side / 2, sea_rows}};
  const int market_rows = side < 12 ? 1 : side < 64 ? 2 : 3;
  market_ = {{max(-side / 2, -3 - market_rows), 0}, {-2, market_rows}};
}

uint64_t CityPlan::seed_of(Cell cell) const { return hash_of(seed_, cell.column, cell.row); }

Vec3f CityPlan::center() const { return mix(corner(limits_.first), corner(limits_.end), 0.5f); }

std::vector<Cell> CityPlan::cells() const {
  const int side = limits_.columns();
  std::vector<Cell> cells;
  for (const uint32_t place : hilbert_order(side, side)) {
    const auto offset = static_cast<int>(place);
    cells.push_back({limits_.first.column + offset % side, limits_.first.row + offset / side});
  }
  return cells;
}

Use CityPlan::use_of(Cell cell) const {
  if (market_.contains(cell)) return Use::kMarket;
  if (kTerminal.contains(cell)) return Use::kTerminal;
  if (kBerths.contains(cell)) return Use::kBerth;
  if (kWarehouses.contains(cell)) return Use::kWarehouses;
  if (cell.row >= 0) return cell.row == 0 ? Use::kQuay : Use::kAnchorage;
  if (cell == kCathedral) return Use::kChurch;
  if (kOldTown.contains(cell)) return Use::kHouses;

  // The town thins out toward the hills.
  const float outward = square(2.0f * cell.column + 1) / square(width() / kCellSide) +
                        square(cell.row + 0.5f) / square(limits_.first.row);
  const float green = fractal_noise(cell.column * 0.4f, cell.row * 0.4f, 2, seed_);
  if (green + 0.5f * ramp(0.8f, 1.8f, outward) > 0.74f) return Use::kPark;
  return roll(seed_of(cell)) < 0.035f ? Use::kChurch : Use::kHouses;
}

Vec3f CityPlan::corner(Cell cell) const {
  const Vec3f on_grid = {cell.column * kCellSide, 0, cell.row * kCellSide};
  const int clearance =
      min(min(cell.column - limits_.first.column, limits_.end.column - cell.column),
          min(cell.row - limits_.first.row, -cell.row));
  if (clearance <= 0) return on_grid;
  const auto shift = [&](int axis) {
    const float drift = fractal_noise(cell.column / 6.0f, cell.row / 6.0f, 1, hash_of(seed_, axis));
    return (drift - 0.5f) * 70 * ramp(0, 8, clearance) + (roll(seed_of(cell), axis) - 0.5f) * 8;
  };
  return on_grid + Vec3f{shift(0), 0, shift(2)};
}

std::array<Vec3f, 4> CityPlan::outline(Cell cell) const {
  const auto [column, row] = cell;
  return {corner({column, row + 1}), corner({column + 1, row + 1}), corner({column + 1, row}),
          corner(cell)};
}

Vec3f CityPlan::on_ground(Vec3f point) const {
  const float beside_city = max(0.0f, std::abs(point.x) - width() / 2);
  const float behind_city = max(0.0f, -town_depth() - point.z);
  const float inland = 0.4f * beside_city - point.z;  // The coast curves out into a bay.
  if (inland < 0) return {point.x, max(-8.0f, kQuayLevel + 0.3f * inland), point.z};

  const float folds = fractal_noise(point.x / 420, point.z / 420, 2, seed_) - 0.5f;
  // The town is an amphitheatre, so that it fills the view from the water however large it is.
  const float wings = 1 + 0.16f * ramp(0.1f, 0.8f, std::abs(point.x) / (inland + 400));
  const float town = hill(min(inland, town_depth()) - 36, 0.3f, 12000) * wings +
                     70 * folds * ramp(100, 600, inland);
  float mountains = hill(min(inland, max(0.55f * beside_city, behind_city)), 0.52f, 1400);
  if (mountains > 0)
    mountains *= 0.3f + 1.3f * fractal_noise(point.x / 900, point.z / 900, 6, ~seed_);
  return {point.x, kQuayLevel + town + mountains, point.z};
}

}  // namespace ferry::harbor
