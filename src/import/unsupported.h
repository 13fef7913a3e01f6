#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <string_view>

// The kinds of thing that a file can ask for and Ferry cannot render, as `--allow` names them.
namespace ferry {

enum class Unsupported : uint8_t {
  kMissingFiles,
  kRendererNodes,
  kOsl,
  kNurbs,
  kAlembic,
  kPtex,
  kSpectral,
  kDeepImages,
  kMotion,
  kHair,
  kSubsurface,
  kVolumes,
  kShadingNetworks,
  kLightFilters,
  kLightPathExpressions,
  kPrimvars,
  kGeometry,
  kMaterials,
  kTextures,
  kColorSpaces,
  kLights,
  kVisibility,
  kCamera,
  kOutputs,
};

// In the order of the enum. Scripts and stored scenes have these names, so none may change.
// docs/importing.md says what each covers.
inline constexpr auto kUnsupportedNames = std::to_array<std::string_view>({"missing-files",
                                                                           "renderer-nodes",
                                                                           "osl",
                                                                           "nurbs",
                                                                           "alembic",
                                                                           "ptex",
                                                                           "spectral",
                                                                           "deep-images",
                                                                           "motion",
                                                                           "hair",
                                                                           "subsurface",
                                                                           "volumes",
                                                                           "shading-networks",
                                                                           "light-filters",
                                                                           "light-path-expressions",
                                                                           "primvars",
                                                                           "geometry",
                                                                           "materials",
                                                                           "textures",
                                                                           "color-spaces",
                                                                           "lights",
                                                                           "visibility",
                                                                           "camera",
                                                                           "outputs"});
static_assert(kUnsupportedNames.size() == static_cast<size_t>(Unsupported::kOutputs) + 1);

// A set of kinds, indexed as the names are.
using UnsupportedKinds = std::bitset<kUnsupportedNames.size()>;

std::optional<Unsupported> find_unsupported(std::string_view name);

}  // namespace ferry
