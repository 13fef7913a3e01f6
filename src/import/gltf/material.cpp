#include "import/gltf/material.h"

#include <algorithm>

#include "base/hash.h"
#include "base/math/elementary.h"
#include "import/gltf/vertex_colors.h"
#include "import/texture.h"
#include "shading/material/parameter_table.h"

namespace ferry::gltf {
namespace {

using enum TextureTarget;

enum Channel : uint8_t { kRed, kGreen, kBlue, kAlphaChannel };

constexpr Rgb kWhite = Rgb::gray(1);
constexpr float kMaxEmission = 1e24f;
constexpr double kMaxIor = 100;  // The file's zero stands for infinity.
constexpr float kMaxSpecularColor = 1e6f;
constexpr float kDielectricReflectance = 0.04f;
constexpr float kUnseenReflectance = 0.002f;

// Makes a field (bake/field_mask.h), which is at least zero where alpha * factor reaches the
// cutoff.
Textures::Recoding cut_at(float cutoff, float factor) {
  const auto excess = [=](uint32_t texel) {
    return std::bit_cast<uint32_t>(static_cast<float>(texel >> 24) / 255 * factor - cutoff);
  };
  return {hash_of(kAlpha, std::bit_cast<uint32_t>(cutoff), std::bit_cast<uint32_t>(factor)), excess,
          TexelFormat::kFloat};
}

// Puts the roughness in every channel, from the glossiness in alpha.
Textures::Recoding roughness_of(float glossiness) {
  return {hash_of(kRoughness, std::bit_cast<uint32_t>(glossiness)), [glossiness](uint32_t texel) {
            const auto code = 255.5f - glossiness * static_cast<float>(texel >> 24);
            return static_cast<uint32_t>(code) * 0x01010101;
          }};
}

class MaterialReader {
 public:
  MaterialReader(const Json& json, double size, Textures& textures, Warnings& warnings)
      : json_(json), size_(size), textures_(textures), warnings_(warnings) {}

  // Only the first two UV sets that are asked for are kept, so the order is that of what shows
  // most.
  ImportedMaterial read(bool has_vertex_colors) && {
    const Json pbr = json_["pbrMetallicRoughness"];
    const Json glossy = json_.extension("KHR_materials_pbrSpecularGlossiness");
    const Json color = glossy ? glossy["diffuseFactor"] : pbr["baseColorFactor"];
    const Json texture = glossy ? glossy["diffuseTexture"] : pbr["baseColorTexture"];
    read_anisotropy();
    read_alpha(color.at(3).factor_or(1), texture);

    const bool is_unlit = static_cast<bool>(json_.extension("KHR_materials_unlit"));
    if (is_unlit) {
      read_unlit(color.color_or(kWhite), texture);
    } else {
      read_base_color(color.color_or(kWhite), texture);
      read_emission();
      read_specular();
      if (glossy) {
        read_specular_glossiness(glossy);
      } else {
        read_metallic_roughness(pbr);
      }
      read_normal_map();
      read_transmission();
      fit_specular_color();
      read_diffuse_transmission();
      read_clearcoat();
      read_sheen();
    }
    Material material{json_.name_or(""), surface_, std::move(bindings_), {}, extras_};
    if (has_vertex_colors && uv_sets_.size() == 2) {
      unsupported(Unsupported::kPrimvars,
                  "vertex colours are ignored, since textures take both UV sets");
      has_vertex_colors = false;
    }
    std::vector<std::string_view> colors = {is_unlit ? "emission" : "base_color"};
    if (extras_.separate_colors != 0) colors.insert(colors.end(), {"metal_color", "glass_color"});
    if (has_vertex_colors) tint_by_vertices(material, colors, !uv_sets_.empty());
    return {std::make_shared<const Material>(std::move(material)), uv_sets_, has_vertex_colors,
            !cut_out_};
  }

 private:
  // Returns the new binding, if one was made.
  TextureBinding* bind(const Json& info, TextureTarget target, Channel channel = kRed,
                       const Textures::Recoding& recoding = {}) {
    if (!info) return nullptr;
    const uint64_t set = Textures::uv_set(info);
    const auto place = static_cast<size_t>(std::ranges::find(uv_sets_, set) - uv_sets_.begin());
    if (place == 2) {
      unsupported(Unsupported::kPrimvars,
                  "a mesh has two UV sets, so textures that need a third are left out");
      return nullptr;
    }
    std::optional<TextureBinding> binding = textures_.bind(
        info, target, channel, recoding, target == kBaseColor ? cut_out_ : std::nullopt);
    if (!binding) return nullptr;
    if (place == uv_sets_.size()) uv_sets_.push_back(set);
    binding->uv_set = place;
    return &bindings_.emplace_back(*binding);
  }

  float read_weight(const Json& factor, float fallback, const Json& texture, TextureTarget target,
                    Channel channel) {
    const float weight = factor.factor_or(fallback);
    if (weight > 0) bind(texture, target, channel);
    return weight;
  }

  void unsupported(Unsupported kind, const std::string& text) {
    warnings_.unsupported(kind, json_.place(), text);
  }

  void read_alpha(float factor, const Json& texture) {
    const std::string mode = json_["alphaMode"].text_or("OPAQUE");
    float presence = 1;
    if (mode == "MASK") {
      const auto cutoff = static_cast<float>(json_["alphaCutoff"].number_or(0.5));
      if (factor < cutoff) presence = 0;
      if (factor >= cutoff) cut_out_ = cut_at(cutoff, factor);
    } else if (mode == "BLEND") {
      presence = factor;
      cut_out_.emplace();
    } else if (mode != "OPAQUE") {
      json_["alphaMode"].fail("must be OPAQUE, MASK or BLEND, and is {}", mode);
    }
    if (cut_out_) bind(texture, kAlpha, kAlphaChannel, *cut_out_);
    if (presence == 1) return;
    if (bindings_.empty() || bindings_.back().target != kAlpha)
      bindings_.push_back({.target = kAlpha});
    bindings_.back().strength = presence;
  }

  void read_unlit(Rgb color, const Json& texture) {
    unsupported(Unsupported::kMaterials,
                "unlit materials are approximated as emitters, which light what is near them");
    surface_.base_color = {};
    surface_.emission = color;
    surface_.emits_both_sides = 1;
    bind(texture, kEmission);
  }

  void read_base_color(Rgb color, const Json& texture) {
    surface_.base_color = color;
    bind(texture, kBaseColor);
  }

  void read_sheen() {
    const Json sheen = json_.extension("KHR_materials_sheen");
    extras_.sheen_color = sheen["sheenColorFactor"].color_or({});
    if (is_black(extras_.sheen_color)) return;
    bind(sheen["sheenColorTexture"], kSheenColor);
    extras_.sheen_roughness =
        read_weight(sheen["sheenRoughnessFactor"], 0, sheen["sheenRoughnessTexture"],
                    kSheenRoughness, kAlphaChannel);
  }

  // It must come first, since tangents follow the first UV set, and glTF's follow the normal map's.
  void read_anisotropy() {
    const Json json = json_.extension("KHR_materials_anisotropy");
    extras_.anisotropy = json["anisotropyStrength"].factor_or(0);
    if (extras_.anisotropy == 0) return;
    const Json texture = json["anisotropyTexture"];
    uv_sets_.push_back(Textures::uv_set(json_["normalTexture"] ? json_["normalTexture"] : texture));
    extras_.anisotropy_model = AnisotropyModel::kGltf;
    // It turns toward the top of the image, where v is least.
    const double turns = -json["anisotropyRotation"].number_or(0) / (2 * std::numbers::pi);
    extras_.anisotropy_rotation = static_cast<float>(turns - std::floor(turns));
    bind(texture, kAnisotropy, kBlue);
    bind(texture, kAnisotropyDirection);
  }

  void read_emission() {
    const Json strength = json_.extension("KHR_materials_emissive_strength")["emissiveStrength"];
    const float scale = clamp(static_cast<float>(strength.number_or(1)), 0.0f, kMaxEmission);
    surface_.emission =
        json_["emissiveFactor"].color_or({}, kMaxEmission / max(scale, 1.0f)) * scale;
    if (is_black(surface_.emission)) return;
    surface_.emits_both_sides = json_["doubleSided"].boolean_or(false) ? 1 : 0;
    const Json texture = json_["emissiveTexture"];
    // The factor is usually white, and would make all of the surface glow.
    if (texture && bind(texture, kEmission) == nullptr) surface_.emission = {};
  }

  void read_metallic_roughness(const Json& pbr) {
    const Json texture = pbr["metallicRoughnessTexture"];
    surface_.metalness = read_weight(pbr["metallicFactor"], 1, texture, kMetalness, kBlue);
    surface_.roughness = read_weight(pbr["roughnessFactor"], 1, texture, kRoughness, kGreen);
  }

  // Whatever reflects more face on than a dielectric does is taken for that much metal.
  void read_specular_glossiness(const Json& glossy) {
    const float glossiness = glossy["glossinessFactor"].factor_or(1);
    const Json texture = glossy["specularGlossinessTexture"];
    const Rgb specular = glossy["specularFactor"].color_or(kWhite);
    const float excess = max_component(specular) - kDielectricReflectance;
    if (excess > kUnseenReflectance || (texture && !is_black(specular))) {
      unsupported(Unsupported::kMaterials,
                  "specular-glossiness materials are approximated as metallic-roughness");
    }
    surface_.roughness = 1;
    if (bind(texture, kRoughness, kRed, roughness_of(glossiness)) != nullptr) return;
    surface_.roughness -= glossiness;

    if (excess <= 0) {
      surface_.specular_weight = max_component(specular) / kDielectricReflectance;
    } else if (!glossy["diffuseTexture"]) {
      surface_.metalness = excess / (excess + max_component(surface_.base_color));
      const Rgb sum = surface_.base_color + specular;
      surface_.base_color = sum / max(1.0f, max_component(sum));
    }
  }

  void read_specular() {
    const double ior = json_.extension("KHR_materials_ior")["ior"].number_or(1.5);
    surface_.ior = static_cast<float>(ior == 0 ? kMaxIor : clamp(ior, 1.0, kMaxIor));
    const Json specular = json_.extension("KHR_materials_specular");
    surface_.specular_weight = read_weight(
        specular["specularFactor"], 1, specular["specularTexture"], kSpecularWeight, kAlphaChannel);
    surface_.specular_color = specular["specularColorFactor"].color_or(kWhite, kMaxSpecularColor);
    bind(specular["specularColorTexture"], kSpecularColor);
  }

  // A specular colour above one, as Blender writes for a high specular level, reflects as a higher
  // index does. Solid glass must keep its index.
  void fit_specular_color() {
    const float most = max_component(surface_.specular_color);
    if (most <= 1) return;
    if (surface_.transmission_weight > 0 && surface_.thin_walled == 0) {
      unsupported(Unsupported::kMaterials, "a specular colour above one is clamped in solid glass");
      surface_.specular_color = saturate(surface_.specular_color);
      return;
    }
    const double root = min((surface_.ior - 1.0) / (surface_.ior + 1.0) * std::sqrt(most), 1.0);
    surface_.ior = static_cast<float>(min((1 + root) / (1 - root), kMaxIor));
    surface_.specular_color = surface_.specular_color / most;
  }

  void read_normal_map() {
    const Json info = json_["normalTexture"];
    if (TextureBinding* binding = bind(info, kNormal)) {
      binding->strength = static_cast<float>(info["scale"].number_or(1));
      keep_to_mesh_tangents(*binding, NormalFrame::kOfUvWithVDown);
    }
  }

  void read_transmission() {
    const Json glass = json_.extension("KHR_materials_transmission");
    surface_.transmission_weight = read_weight(
        glass["transmissionFactor"], 0, glass["transmissionTexture"], kTransmissionWeight, kRed);
    if (surface_.transmission_weight == 0) return;

    const Json volume = json_.extension("KHR_materials_volume");
    const double thickness = volume["thicknessFactor"].number_or(0);
    surface_.thin_walled = thickness > 0 ? 0 : 1;
    if (thickness <= 0) {
      warnings_.warn(
          glass.place(),
          "glass with no thickness in KHR_materials_volume, as Blender exports it, is a thin "
          "sheet: right for a window, but a closed shape looks like a bubble. To make it solid, "
          "give it \"thin_walled\": false in a shot's \"materials\"");
    }
    if (!depends_on_size(json_)) return;
    if (volume["thicknessTexture"])
      unsupported(Unsupported::kMaterials, "glass whose thickness varies is tinted evenly");
    warnings_.warn(
        volume.place(),
        "absorption in a volume is approximated as a tint, for the stated thickness. A shot's "
        "\"transmission_color\" makes it exact");
    const double distance = volume["attenuationDistance"].number();
    const auto depth = static_cast<float>(min(thickness * size_ / distance, 1e6));
    const Rgb attenuation = volume["attenuationColor"].color_or(kWhite);
    const bool is_all_glass = surface_.transmission_weight == 1 && surface_.metalness == 0 &&
                              !glass["transmissionTexture"];
    if (!is_all_glass) separate_colors();
    Rgb& color = is_all_glass ? surface_.base_color : extras_.glass_color;
    for (int i = 0; i < 3; ++i) color[i] *= elementary::pow(attenuation[i], depth);
  }

  // Gives the metal and the glass each a copy of the base colour.
  void separate_colors() {
    extras_.separate_colors = 1;
    extras_.metal_color = extras_.glass_color = surface_.base_color;
    const auto found = std::ranges::find(bindings_, kBaseColor, &TextureBinding::target);
    if (found == bindings_.end()) return;
    const TextureBinding texture = *found;
    for (const std::string_view name : {"metal_color", "glass_color"})
      bindings_.emplace_back(texture).target = target_of(name);
  }

  void read_diffuse_transmission() {
    const Json json = json_.extension("KHR_materials_diffuse_transmission");
    float share = json["diffuseTransmissionFactor"].factor_or(0);
    if (share == 0) return;
    if (json["diffuseTransmissionTexture"]) {
      unsupported(Unsupported::kMaterials,
                  "a diffuse transmission texture is approximated as a constant half");
      share /= 2;
    }
    surface_.diffuse_weight = 1 - share;
    surface_.diffuse_transmission = json["diffuseTransmissionColorFactor"].color_or(kWhite) * share;
    bind(json["diffuseTransmissionColorTexture"], kDiffuseTransmission);
  }

  void read_clearcoat() {
    const Json coat = json_.extension("KHR_materials_clearcoat");
    surface_.coat_weight =
        read_weight(coat["clearcoatFactor"], 0, coat["clearcoatTexture"], kCoatWeight, kRed);
    if (surface_.coat_weight == 0) return;
    surface_.coat_roughness =
        read_weight(coat["clearcoatRoughnessFactor"], 0, coat["clearcoatRoughnessTexture"],
                    kCoatRoughness, kGreen);
    surface_.coat_darkening = 0;  // glTF's coat traps no light.
    const Json own_map = coat["clearcoatNormalTexture"];
    if (textures_.share_an_image(own_map, json_["normalTexture"])) return;
    if (own_map && own_map["scale"].number_or(1) != 0)
      unsupported(Unsupported::kMaterials, "a clearcoat's own normal map is ignored");
    for (TextureBinding& binding : bindings_) {
      if (binding.target == kNormal) binding.target = kBaseNormal;
    }
  }

  const Json& json_;
  const double size_;
  Textures& textures_;
  Warnings& warnings_;
  SurfaceParameters surface_;
  std::vector<TextureBinding> bindings_;
  SurfaceExtras extras_;
  std::vector<uint64_t> uv_sets_;
  std::optional<Textures::Recoding> cut_out_;  // Of the base colour's image, if it is the mask too.
};

}  // namespace

bool depends_on_size(const Json& material) {
  const Json volume = material.extension("KHR_materials_volume");
  return volume["thicknessFactor"].number_or(0) > 0 &&
         volume["attenuationDistance"].number_or(0) > 0 &&
         volume["attenuationColor"].color_or(kWhite) != kWhite;
}

ImportedMaterial import_material(const Json& json, bool has_vertex_colors, double size,
                                 Textures& textures, Warnings& warnings) {
  return MaterialReader(json, size, textures, warnings).read(has_vertex_colors);
}

}  // namespace ferry::gltf
