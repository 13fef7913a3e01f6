#pragma once

#include <algorithm>
#include <string_view>
#include <tuple>

#include "shading/material/glass_priority.h"
#include "shading/material/surface_parameters.h"
#include "shading/material/texture_binding.h"

// The one list of the material's parameters. Texturing, a shot's keys and overrides, the conversion
// of colours and the USD importer all walk it. A parameter's default is that of its member, and it
// is a number, a colour or a flag as its member is a float, an Rgb or an integer.
namespace ferry {

struct ParameterRules {
  // What a shot may give, and to what an importer cuts what it reads.
  float least = 0;
  float most = 1;
  // Only for a parameter that TextureTarget names. The target of any other comes from its row.
  TextureTarget target = TextureTarget::kOfFirstRow;
  float shot_scale = 1;  // A shot's value is this many times the member's.
  // The light table has a copy, so no shot can change it. It is converted with all other light.
  bool is_light = false;
  bool is_uniform = false;  // Casts read it too, so no texture changes it.
};

template <typename Owner, typename Value>
struct MaterialParameter {
  static constexpr bool kIsFlag = std::is_same_v<Value, uint32_t>;
  static constexpr bool kIsColor = std::is_same_v<Value, Rgb>;
  using Record = Owner;
  using InShot = std::conditional_t<kIsFlag, bool, Value>;

  constexpr MaterialParameter(std::string_view its_name, Value Owner::*its_member,
                              ParameterRules its_rules = {})
      : name(its_name), member(its_member), rules(its_rules) {}

  // Its value in whichever of the two records has it.
  constexpr Value& in(SurfaceParameters& parameters, SurfaceExtras& extras) const {
    return std::get<Owner&>(std::tie(parameters, extras)).*member;
  }

  std::string_view name;
  Value Owner::*member;
  ParameterRules rules;
  size_t row = 0;
};

// Baked scenes hold targets that come from the rows' numbers, so a new row goes at the end.
inline constexpr auto kMaterialParameters = [] {
  using enum TextureTarget;
  using P = SurfaceParameters;
  using E = SurfaceExtras;
  std::tuple table{
      MaterialParameter("base_color", &P::base_color, {.target = kBaseColor}),
      MaterialParameter("metalness", &P::metalness, {.target = kMetalness}),
      MaterialParameter("roughness", &P::roughness, {.target = kRoughness}),
      MaterialParameter("specular_weight", &P::specular_weight, {.target = kSpecularWeight}),
      MaterialParameter("specular_color", &P::specular_color, {.target = kSpecularColor}),
      MaterialParameter("ior", &P::ior, {1, 100}),
      MaterialParameter("transmission_weight", &P::transmission_weight,
                        {.target = kTransmissionWeight}),
      MaterialParameter("diffuse_transmission", &P::diffuse_transmission,
                        {.target = kDiffuseTransmission}),
      MaterialParameter("diffuse_weight", &P::diffuse_weight),
      MaterialParameter("coat_weight", &P::coat_weight, {.target = kCoatWeight}),
      MaterialParameter("coat_roughness", &P::coat_roughness, {.target = kCoatRoughness}),
      MaterialParameter("coat_ior", &P::coat_ior, {1, 100}),
      MaterialParameter("coat_darkening", &P::coat_darkening),
      MaterialParameter("coat_absorption", &P::coat_absorption, {0, 100}),
      MaterialParameter("coat_color", &E::coat_color, {.target = kCoatColor}),
      MaterialParameter("sheen_color", &E::sheen_color, {.target = kSheenColor}),
      MaterialParameter("sheen_roughness", &E::sheen_roughness, {.target = kSheenRoughness}),
      MaterialParameter("anisotropy", &E::anisotropy, {-1, 1, kAnisotropy}),
      MaterialParameter("coat_anisotropy", &E::coat_anisotropy, {-1, 1, kCoatAnisotropy}),
      MaterialParameter("anisotropy_rotation", &E::anisotropy_rotation,
                        {.least = -1, .target = kAnisotropyRotation, .shot_scale = 360}),
      MaterialParameter("thin_walled", &P::thin_walled),
      MaterialParameter("emission", &P::emission,
                        {.most = 1e24f, .target = kEmission, .is_light = true}),
      MaterialParameter("emits_both_sides", &P::emits_both_sides, {.is_light = true}),
      MaterialParameter("diffuse_roughness", &E::diffuse_roughness),
      MaterialParameter("classic_oren_nayar", &E::classic_oren_nayar),
      MaterialParameter("schlick_specular", &E::schlick_specular),
      MaterialParameter("metal_weight", &E::metal_weight),
      MaterialParameter("glass_specular_weight", &E::glass_specular_weight, {0, 100}),
      MaterialParameter("glass_specular_color", &E::glass_specular_color),
      MaterialParameter("separate_colors", &E::separate_colors),
      MaterialParameter("metal_color", &E::metal_color),
      MaterialParameter("glass_color", &E::glass_color),
      MaterialParameter("fuzz_weight", &E::fuzz_weight),
      MaterialParameter("fuzz_color", &E::fuzz_color),
      MaterialParameter("fuzz_roughness", &E::fuzz_roughness),
      MaterialParameter("hair", &E::hair),
      MaterialParameter("hair_color", &E::hair_color),
      MaterialParameter("hair_transmittance", &E::hair_transmittance),
      MaterialParameter("hair_melanin", &E::hair_melanin),
      MaterialParameter("hair_redness", &E::hair_redness),
      MaterialParameter("hair_eumelanin_color", &E::hair_eumelanin_color),
      MaterialParameter("hair_pheomelanin_color", &E::hair_pheomelanin_color),
      MaterialParameter("hair_roughness", &E::hair_roughness),
      MaterialParameter("hair_radial_roughness", &E::hair_radial_roughness),
      MaterialParameter("hair_tt_scale", &E::hair_tt_scale, {0, 100}),
      MaterialParameter("hair_trt_scale", &E::hair_trt_scale, {0, 100}),
      MaterialParameter("hair_tt_radial_scale", &E::hair_tt_radial_scale, {0, 100}),
      MaterialParameter("hair_trt_radial_scale", &E::hair_trt_radial_scale, {0, 100}),
      MaterialParameter("hair_tilt", &E::hair_tilt,
                        {.least = -0.25f, .most = 0.25f, .shot_scale = 360}),
      MaterialParameter("hair_r_tint", &E::hair_r_tint),
      MaterialParameter("hair_tt_tint", &E::hair_tt_tint),
      MaterialParameter("hair_trt_tint", &E::hair_trt_tint),
      MaterialParameter("subsurface_weight", &E::subsurface_weight),
      MaterialParameter("subsurface_color", &E::subsurface_color),
      MaterialParameter("subsurface_radius", &E::subsurface_radius, {0, 1e6f}),
      MaterialParameter("subsurface_radius_scale", &E::subsurface_radius_scale),
      MaterialParameter("subsurface_anisotropy", &E::subsurface_anisotropy, {-1, 1}),
      MaterialParameter(
          "glass_priority", &E::glass_priority,
          {.least = -kMostGlassPriority, .most = kMostGlassPriority, .is_uniform = true}),
  };
  size_t row = 0;
  const auto number = [&](auto& parameter) {
    parameter.row = row++;
    if (parameter.rules.target == kOfFirstRow)
      parameter.rules.target = TextureTarget(static_cast<size_t>(kOfFirstRow) + parameter.row);
  };
  std::apply([&](auto&... parameter) { (number(parameter), ...); }, table);
  return table;
}();

inline constexpr size_t kParameterCount = std::tuple_size_v<decltype(kMaterialParameters)>;
inline constexpr auto kLastTextureTarget =
    TextureTarget(static_cast<size_t>(TextureTarget::kOfFirstRow) + kParameterCount - 1);

// Calls `visit` with each row, or with each whose member is one of `Record`. The loop is unrolled,
// so what `visit` asks of a row costs nothing as it runs.
template <typename Record = void>
[[gnu::always_inline]] constexpr void for_each_parameter(auto visit) {
  const auto offer = [&]<typename Row>(const Row& parameter) __attribute__((always_inline)) {
    if constexpr (std::is_void_v<Record> || std::is_same_v<Record, typename Row::Record>)
      visit(parameter);
  };
  [&]<size_t... kRow>(std::index_sequence<kRow...>) __attribute__((always_inline)) {
    (offer(std::get<kRow>(kMaterialParameters)), ...);
  }
  (std::make_index_sequence<kParameterCount>());
}

// It is kParameterCount if there is no such parameter.
constexpr size_t row_of_parameter(std::string_view name) {
  size_t row = kParameterCount;
  for_each_parameter([&](const auto& parameter) {
    if (parameter.name == name) row = parameter.row;
  });
  return row;
}

// Calls `visit` with the colour or the number that a target names in a record, if any.
template <typename Record>
[[gnu::flatten]] void visit_target(TextureTarget target, Record& record, auto visit) {
  for_each_parameter<Record>([&]<typename Row>(const Row& parameter) {
    if constexpr (!Row::kIsFlag) {
      if (parameter.rules.target == target) visit(record.*parameter.member);
    }
  });
}

static_assert(
    [] {
      // These say how to read parameters, and are none.
      size_t listed = sizeof(AnisotropyModel) + sizeof(SurfaceExtras::is_strip);
      for_each_parameter([&]<typename Row>(const Row& row) {
        listed += sizeof(typename Row::Record{}.*row.member);
      });
      return listed == sizeof(SurfaceParameters) + sizeof(SurfaceExtras);
    }(),
    "every member of SurfaceParameters and SurfaceExtras needs a row");

inline TextureTarget target_of(std::string_view name) {
  TextureTarget target{};
  for_each_parameter([&](const auto& parameter) {
    if (parameter.name == name) target = parameter.rules.target;
  });
  return target;
}

}  // namespace ferry
