#include "shading/shot/aovs.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "shading/lights/light_groups.h"
#include "shading/paths/path_automaton.h"
#include "shading/shot/primvar_layers.h"

namespace ferry {
namespace {

constexpr std::pair<std::string_view, std::string_view> kNamedExpressions[] = {
    {"diffuse", "CD.*"},
    {"specular", "C[GS].*"},
    {"emission", "C[LO]|(V.*)"},
    {"direct", "C[RD][LO]"},
    {"indirect", "C[RD].+[LO]"},
    {"transmission", "C<T[GS]>.*"},
    {"diffuse_direct", "CD[LO]"},
    {"diffuse_indirect", "CD.+[LO]"},
    {"specular_direct", "C<R[GS]>[LO]"},
    {"specular_indirect", "C<R[GS]>.+[LO]"},
    {"coat", "C<R.'coat'>.*"},
    {"sheen", "C<R.'sheen'>.*"},
    {"sss", "C<T.'sss'>.*"},
    {"volume", "CV.*"}};

// At the end of a name, this asks for a layer for each group.
constexpr std::string_view kEachGroup = "_*";
// A job's record has them all.
constexpr size_t kMostBytes = 8192;

std::optional<std::string_view> expression_named(std::string_view wanted) {
  for (const auto& [name, expression] : kNamedExpressions) {
    if (name == wanted) return expression;
  }
  return std::nullopt;
}

struct PathItem {
  explicit PathItem(std::string_view text) : name(text.substr(0, text.find('='))) {
    const bool is_defined = name.size() < text.size();
    if (is_defined) expression = text.substr(name.size() + 1);
    is_for_each_group = name.ends_with(kEachGroup);
    if (is_for_each_group) name.remove_suffix(kEachGroup.size());
    if (!is_defined) expression = expression_named(name);
  }

  std::string_view name;
  std::optional<std::string_view> expression;
  bool is_for_each_group;
};

bool has_flag(const Aovs& aovs, std::string_view name) {
  const auto flag = std::ranges::find(kAovFlags, name, &AovFlag::name);
  return flag != std::end(kAovFlags) && aovs.*flag->is_on;
}

// Whether the image has another layer of that name, or a viewer would take it for one.
bool is_taken(std::string_view name, const Aovs& aovs, std::span<const std::string> groups) {
  const auto flag = std::ranges::find(kAovFlags, name, &AovFlag::name);
  // Stored shots may have given these names to expressions.
  if (name == kCatcherLayer || name == "deep" || name.starts_with("cryptomatte_"))
    return has_flag(aovs, name);
  if (flag != std::end(kAovFlags) && !name.starts_with(kClosestPrefix))
    return aovs.*flag->is_on || !expression_named(name);
  if (name.ends_with(kMeanSuffix)) {
    const std::string_view plain = name.substr(0, name.size() - kMeanSuffix.size());
    if (has_flag(aovs, plain) && has_flag(aovs, fmt::format("{}{}", kClosestPrefix, plain)))
      return true;
  }
  const auto is_its_layer = [&](const std::string& group) { return name == "light_" + group; };
  return name == "beauty" || name == "alpha" || name == "samples" || name == "denoised" ||
         name.starts_with("Crypto") ||
         (aovs.light_groups && std::ranges::any_of(groups, is_its_layer));
}

}  // namespace

bool Aovs::has_layers_for_groups() const {
  return light_groups || std::ranges::any_of(paths, [](const std::string& text) {
           return PathItem(text).is_for_each_group;
         });
}

void Aovs::add(std::string_view item) {
  const auto flag = std::ranges::find(kAovFlags, item, &AovFlag::name);
  if (flag != std::end(kAovFlags)) {
    this->*flag->is_on = true;
    return;
  }
  if (is_primvar_layer(item)) {
    if (std::ranges::count(primvars, item) > 0) return;
    if (primvars.size() == kMostPrimvarLayers) {
      throw BadInput("with \"{}\", there are more than {} layers of primvars", item,
                     kMostPrimvarLayers);
    }
    primvars.emplace_back(item);
    return;
  }
  const PathItem path(item);
  if (!path.expression) {
    throw BadInput("\"{:.40}\" is not one of {}", item, fmt::join(aov_names(), ", "));
  }
  if (path.name.empty() || !LightGroups::is_a_name(path.name)) {
    throw BadInput("the name of the layer \"{:.60}\" must be 1 to {} letters, digits, '_' and '-'",
                   path.name, LightGroups::kLongestName);
  }
  if (std::ranges::count(paths, item) > 0) return;
  size_t bytes = item.size();
  for (const std::string& other : paths) bytes += other.size();
  if (bytes > kMostBytes) {
    throw BadInput("with the layer \"{}\", the expressions have more than {} characters", path.name,
                   kMostBytes);
  }
  paths.emplace_back(item);
}

std::vector<std::string_view> Aovs::items() const {
  std::vector<std::string_view> items;
  for (const auto& [name, is_on] : kAovFlags) {
    if (this->*is_on) items.push_back(name);
  }
  items.insert(items.end(), paths.begin(), paths.end());
  items.insert(items.end(), primvars.begin(), primvars.end());
  return items;
}

std::vector<std::string_view> aov_names() {
  std::vector<std::string_view> names;
  for (const AovFlag& flag : kAovFlags) names.push_back(flag.name);
  for (const auto& [name, expression] : kNamedExpressions) {
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  names.insert(names.end(), {"uv", "rest", "closest_uv", "closest_rest"});
  return names;
}

std::vector<PathLayer> path_layers_of(const Aovs& aovs, std::span<const std::string> groups) {
  std::vector<PathLayer> layers;
  for (const char* pass : {"diffuse", "specular"}) {
    if (aovs.has_passes()) layers.push_back({pass, std::string(*expression_named(pass))});
  }
  const size_t passes = layers.size();
  const std::vector<PrimvarLayer> primvars = primvar_layers_of(aovs);
  for (const PrimvarLayer& layer : primvars) {
    if (is_taken(layer.name, aovs, groups) ||
        std::ranges::count(primvars, layer.name, &PrimvarLayer::name) > 1)
      throw BadInput("the name \"{}\" is another layer's", layer.name);
  }
  const auto add = [&](PathLayer layer) {
    if (is_taken(layer.name, aovs, groups) ||
        std::ranges::count(primvars, layer.name, &PrimvarLayer::name) > 0 ||
        std::ranges::count(std::span(layers).subspan(passes), layer.name, &PathLayer::name) > 0)
      throw BadInput("the name \"{}\" is another layer's", layer.name);
    if (layers.size() == PathAutomaton::kMostLayers) {
      throw BadInput("with \"{}\", there are more than {} layers of light paths", layer.name,
                     PathAutomaton::kMostLayers);
    }
    layers.push_back(std::move(layer));
  };
  for (const std::string& text : aovs.paths) {
    const PathItem item(text);
    const std::string expression(item.expression.value());
    if (!item.is_for_each_group) {
      add({std::string(item.name), expression});
      continue;
    }
    for (const std::string& group : groups)
      add({fmt::format("{}_{}", item.name, group), expression, group});
  }
  return layers;
}

}  // namespace ferry
