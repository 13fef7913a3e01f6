#pragma once

#include "harbor/modelling/model.h"
#include "harbor/plan/city_plan.h"

// What fills one cell of the plan, for each use that a cell can have.
namespace ferry::harbor {

struct Lot {
  const CityPlan& plan;
  Cell cell;
  // About how many triangles a cell has. Whatever must meet a neighbour's edge goes by this, since
  // the neighbour may have another level of detail.
  uint64_t triangles;

  uint64_t seed() const { return plan.seed_of(cell); }
  // At the north-west corner.
  Frame frame(float level) const { return Frame::at(plan.corner(cell) + Vec3f{0, level, 0}); }
};

inline constexpr float kLotSide = CityPlan::kCellSide;

// What the plan puts there, and the surroundings.
void add_lot(Model& model, const Lot& lot);
// The same, at the most detail that fits the lot's triangles.
Model model_lot(const Lot& lot, uint32_t texture_variants);
// The same at the least detail, which is enough to find its lamps.
Model sketch_lot(const CityPlan& plan, Cell cell);

void add_houses(Model& model, const Lot& lot);
void add_church_square(Model& model, const Lot& lot);
void add_park(Model& model, const Lot& lot);
void add_warehouses(Model& model, const Lot& lot);
void add_quay(Model& model, const Lot& lot);
void add_terminal(Model& model, const Lot& lot);
void add_market(Model& model, const Lot& lot);
void add_berth(Model& model, const Lot& lot);
void add_anchorage(Model& model, const Lot& lot);

// The sea over the lot, from `from_z` metres south of its northern edge.
void add_water(Model& model, const Lot& lot, float from_z = 0);
// Worn paving at the level of the frame, between two corners given as (x, z).
void add_paving(Model& model, const Look& paving, const Frame& top, Vec2f lower, Vec2f upper);
// The masonry under a mole.
void add_footing(Model& model, const Lot& lot, float depth);
// A paved platform at the level of the quays, from the lot's northern edge to `depth`.
void add_mole(Model& model, const Lot& lot, const Look& paving, float depth);
// The hills and open sea out to the horizon, beyond any edge of the lot that is the city's too.
void add_surroundings(Model& model, const Lot& lot);

}  // namespace ferry::harbor
