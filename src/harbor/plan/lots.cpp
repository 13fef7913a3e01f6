#include "harbor/plan/lots.h"

namespace ferry::harbor {

void add_lot(Model& model, const Lot& lot) {
  switch (lot.plan.use_of(lot.cell)) {
    case Use::kHouses: add_houses(model, lot); break;
    case Use::kChurch: add_church_square(model, lot); break;
    case Use::kPark: add_park(model, lot); break;
    case Use::kWarehouses: add_warehouses(model, lot); break;
    case Use::kQuay: add_quay(model, lot); break;
    case Use::kTerminal: add_terminal(model, lot); break;
    case Use::kMarket: add_market(model, lot); break;
    case Use::kBerth: add_berth(model, lot); break;
    case Use::kAnchorage: add_anchorage(model, lot); break;
  }
  add_surroundings(model, lot);
}

Model model_lot(const Lot& lot, uint32_t texture_variants) {
  return Model::within(lot.triangles, lot.seed(), texture_variants,
                       [&](Model& model) { add_lot(model, lot); });
}

Model sketch_lot(const CityPlan& plan, Cell cell) {
  Model sketch(0, 0, 1);
  add_lot(sketch, {plan, cell, 0});
  return sketch;
}

}  // namespace ferry::harbor
