#include "shading/network/parameter_access.h"

#include <variant>

#include "shading/material/parameter_table.h"

namespace ferry {
namespace {

template <typename... Value>
using AnyRowOf = std::variant<MaterialParameter<SurfaceParameters, Value>...,
                              MaterialParameter<SurfaceExtras, Value>...>;
using AnyRow = AnyRowOf<float, uint32_t, Rgb>;

constexpr auto kRows =
    std::apply([](const auto&... row) { return std::array{AnyRow(row)...}; }, kMaterialParameters);

void with_row(size_t row, auto visit) { std::visit(visit, kRows[row]); }

template <typename Row>
void store(const Row& parameter, Rgb value, SurfaceParameters& parameters, SurfaceExtras& extras) {
  const ParameterRules& rules = parameter.rules;
  auto& member = parameter.in(parameters, extras);
  if constexpr (Row::kIsColor) {
    const float least = rules.is_light ? -rules.most : rules.least - 1;
    for (int i = 0; i < 3; ++i) member[i] = clamp(value[i], least, rules.most + 1);
  } else if constexpr (Row::kIsFlag) {
    member = value.r > 0 ? 1 : 0;
  } else {
    member = clamp(value.r, rules.least, rules.most);
  }
}

}  // namespace

Rgb load_parameter(size_t row, const SurfaceParameters& parameters, const SurfaceExtras& extras) {
  Rgb value;
  with_row(row, [&]<typename Row>(const Row& parameter) {
    const auto& member =
        std::get<const typename Row::Record&>(std::tie(parameters, extras)).*parameter.member;
    if constexpr (Row::kIsColor) {
      value = member;
    } else {
      value = Rgb::gray(static_cast<float>(member));
    }
  });
  return value;
}

void store_parameter(size_t row, Rgb value, SurfaceParameters& parameters, SurfaceExtras& extras) {
  with_row(row, [&](const auto& parameter) { store(parameter, value, parameters, extras); });
}

void store_parameter(size_t row, const WideRgb& values, Mask lanes,
                     PerLane<SurfaceParameters>& parameters, PerLane<SurfaceExtras>& extras) {
  with_row(row, [&](const auto& parameter) {
    for (const int lane : lanes)
      store(parameter, in_lane(values, lane), parameters[lane], extras[lane]);
  });
}

}  // namespace ferry
