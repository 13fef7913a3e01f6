#include "shading/shot/primvar_layers.h"

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "shading/lights/light_groups.h"

namespace ferry {
namespace {

constexpr std::string_view kPrimvarPrefix = "primvar:";
constexpr size_t kLongestPrimvar = 100;

std::string with_underscores(std::string_view primvar) {
  std::string name(primvar);
  std::ranges::replace(name, ':', '_');
  return name;
}

bool is_name_of_a_primvar(std::string_view name) {
  const auto is_allowed = [](char letter) {
    return letter == ':' || (letter != '-' && LightGroups::is_a_name({&letter, 1}));
  };
  return !name.empty() && name.size() <= kLongestPrimvar && std::ranges::all_of(name, is_allowed);
}

std::optional<PrimvarLayer> parse_primvar_layer(std::string_view item) {
  const size_t equals = item.find('=');
  std::string_view source = equals == item.npos ? item : item.substr(equals + 1);
  const bool is_closest = source.starts_with(kClosestPrefix);
  if (is_closest) source.remove_prefix(kClosestPrefix.size());
  std::string_view primvar = source;
  if (source.starts_with(kPrimvarPrefix)) {
    primvar.remove_prefix(kPrimvarPrefix.size());
    if (!is_name_of_a_primvar(primvar)) {
      throw BadInput(
          "the name of the primvar \"{:.60}\" must be 1 to {} letters, digits, '_' and ':'",
          primvar, kLongestPrimvar);
    }
  } else if (source != "uv" && source != "rest") {
    return std::nullopt;
  }
  const std::string name =
      equals == item.npos ? with_underscores(primvar) : std::string(item.substr(0, equals));
  if (name.empty() || !LightGroups::is_a_name(name)) {
    throw BadInput("the name of the layer \"{:.60}\" must be 1 to {} letters, digits, '_' and '-'",
                   name, LightGroups::kLongestName);
  }
  return PrimvarLayer{name, std::string(source), is_closest};
}

}  // namespace

bool is_primvar_layer(std::string_view item) { return parse_primvar_layer(item).has_value(); }

std::vector<PrimvarLayer> primvar_layers_of(const Aovs& aovs) {
  std::vector<PrimvarLayer> layers;
  layers.reserve(aovs.primvars.size());
  for (const std::string& item : aovs.primvars) layers.push_back(parse_primvar_layer(item).value());
  for (PrimvarLayer& mean : layers) {
    const auto is_its_twin = [&](const PrimvarLayer& other) {
      return other.is_closest && other.name == mean.name && other.source == mean.source;
    };
    if (!mean.is_closest && std::ranges::any_of(layers, is_its_twin)) mean.name += kMeanSuffix;
  }
  return layers;
}

std::vector<std::string> layers_to_bake(const Aovs& aovs) {
  std::vector<std::string> sources;
  for (const PrimvarLayer& layer : primvar_layers_of(aovs)) sources.push_back(layer.source);
  for (const std::string_view item : aovs.items()) {
    if (std::ranges::count(kBakedMattes, item) > 0) sources.emplace_back(item);
  }
  return sources;
}

}  // namespace ferry
