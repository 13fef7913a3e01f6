#include "import/gltf/material.h"

#include <algorithm>

#include "base/hash.h"
#include "base/math/elementary.h"

namespace ferry::gltf {
namespace {

using enum TextureTarget;

enum Channel : uint8_t { kRed, kGreen, kBlue, kAlphaChannel };

constexpr Rgb kWhite = Rgb::gray(1);
constexpr float kMaxEmission = 1e9f;
constexpr double kMaxIor = 100;  // The file's zero stands for infinity.
constexpr float kDielectricReflectance = 0.04f;

// Makes texels opaque where alpha * factor reaches the cutoff, and clear elsewhere.
Textures::Recoding cut_at(float cutoff, float factor) {
  uint32_t least = 0;
  while (least < 256 && static_cast<float>(least) / 255 * factor < cutoff) ++least;
  return {hash_of(kAlpha, least),
          [least](uint32_t texel) { return texel >> 24 >= least ? ~0U : 0U; }};
}

// Puts the roughness in every channel, from the glossiness in alpha.
Textures::Recoding roughness_of(float glossiness) {
  return {hash_of(kRoughness, std::bit_cast<uint32_t>(glossiness)), [glossiness](uint32_t texel) {
            const auto code = 255.5f - glossiness * static_cast<float>(texel >> 24);
            return static_cast<uint32_t>(code) * 0x01010101;
          }};
}

Textures::Recoding scaled_and_lifted(Rgb scale, Rgb lift) {
  return {hash_bytes(bytes_of(std::vector{scale, lift})), [scale, lift](uint32_t texel) {
            const Rgb color = decode_texel(TexelFormat::kSrgb8, texel).color;
            return encode_texel(TexelFormat::kSrgb8, {color * scale + lift});
          }};
}

class MaterialReader {
 public:
  MaterialReader(const Json& json, Textures& textures, Warnings& warnings)
      : json_(json), textures_(textures), warnings_(warnings) {}

  // The first texture bound settles the UV set, so the order is that of what shows most.
  ImportedMaterial read(bool has_vertex_colors) && {
    const Json pbr = json_["pbrMetallicRoughness"];
    const Json glossy = json_.extension("KHR_materials_pbrSpecularGlossiness");
    const Json color = glossy ? glossy["diffuseFactor"] : pbr["baseColorFactor"];
    const Json texture = glossy ? glossy["diffuseTexture"] : pbr["baseColorTexture"];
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
      read_diffuse_transmission();
      read_clearcoat();
    }
    const bool uses_palette = has_vertex_colors && !uv_set_;
    if (uses_palette)
      bindings_.push_back(textures_.bind_palette(is_unlit ? kEmission : kBaseColor));
    Material material{json_["name"].text_or(""), surface_, std::move(bindings_)};
    return {std::make_shared<const Material>(std::move(material)), uv_set_, uses_palette};
  }

 private:
  // Returns the new binding, if one was made.
  TextureBinding* bind(const Json& info, TextureTarget target, Channel channel = kRed,
                       const Textures::Recoding& recoding = {}) {
    if (!info) return nullptr;
    if (uv_set_ && *uv_set_ != Textures::uv_set(info)) {
      warn(info, "a mesh has one UV set, so textures that need a second one are left out");
      return nullptr;
    }
    const std::optional<TextureBinding> binding = textures_.bind(info, target, channel, recoding);
    if (!binding) return nullptr;
    uv_set_ = Textures::uv_set(info);
    return &bindings_.emplace_back(*binding);
  }

  float read_weight(const Json& factor, float fallback, const Json& texture, TextureTarget target,
                    Channel channel) {
    const float weight = factor.factor_or(fallback);
    if (weight > 0) bind(texture, target, channel);
    return weight;
  }

  // If `json` is there at all.
  void warn(const Json& json, const std::string& text) {
    if (json) warnings_.warn(json.place(), text);
  }

  void read_alpha(float factor, const Json& texture) {
    const std::string mode = json_["alphaMode"].text_or("OPAQUE");
    float presence = 1;
    if (mode == "MASK") {
      const auto cutoff = static_cast<float>(json_["alphaCutoff"].number_or(0.5));
      if (factor < cutoff) presence = 0;
      if (factor >= cutoff) bind(texture, kAlpha, kAlphaChannel, cut_at(cutoff, factor));
    } else if (mode == "BLEND") {
      presence = factor;
      bind(texture, kAlpha, kAlphaChannel);
    } else if (mode != "OPAQUE") {
      json_["alphaMode"].fail("must be OPAQUE, MASK or BLEND, and is {}", mode);
    }
    if (presence == 1) return;
    if (bindings_.empty()) bindings_.push_back({.target = kAlpha});
    bindings_.back().strength = presence;
  }

  void read_unlit(Rgb color, const Json& texture) {
    warn(json_, "unlit materials are approximated as emitters, which light what is near them");
    surface_.base_color = {};
    surface_.emission = color;
    surface_.emits_both_sides = 1;
    bind(texture, kEmission);
  }

  void read_base_color(Rgb color, const Json& texture) {
    surface_.base_color = color;
    const Json sheen = json_.extension("KHR_materials_sheen");
    const Rgb tint = sheen["sheenColorFactor"].color_or({});
    if (is_black(tint)) {
      bind(texture, kBaseColor);
      return;
    }
    warn(sheen, "sheen is approximated by adding its colour to the base colour");
    // Roughly what such a layer reflects, over all directions.
    const Rgb albedo = tint * mix(0.05f, 0.2f, sheen["sheenRoughnessFactor"].factor_or(0));
    const Rgb under = color * (1 - max_component(albedo));
    const bool is_textured =
        bind(texture, kBaseColor, kRed, scaled_and_lifted(under, albedo)) != nullptr;
    surface_.base_color = is_textured ? kWhite : under + albedo;
  }

  void read_emission() {
    const Json strength = json_.extension("KHR_materials_emissive_strength")["emissiveStrength"];
    const float scale = clamp(static_cast<float>(strength.number_or(1)), 0.0f, kMaxEmission);
    surface_.emission = json_["emissiveFactor"].color_or({}, kMaxEmission) * scale;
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
    warn(glossy, "specular-glossiness materials are approximated as metallic-roughness");
    const float glossiness = glossy["glossinessFactor"].factor_or(1);
    const Json texture = glossy["specularGlossinessTexture"];
    surface_.roughness = 1;
    if (bind(texture, kRoughness, kRed, roughness_of(glossiness)) != nullptr) return;
    surface_.roughness -= glossiness;

    const Rgb specular = glossy["specularFactor"].color_or(kWhite);
    const float excess = max_component(specular) - kDielectricReflectance;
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
    const Json color = specular["specularColorFactor"];
    surface_.specular_color = color.color_or(kWhite);
    if (color.color_or(kWhite, kInfinity) != surface_.specular_color) {
      warn(color, "specular colours above one are clamped");
    }
    bind(specular["specularColorTexture"], kSpecularColor);
  }

  void read_normal_map() {
    const Json info = json_["normalTexture"];
    if (TextureBinding* binding = bind(info, kNormal)) {
      binding->strength = static_cast<float>(info["scale"].number_or(1));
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
      warn(glass,
           "glass with no thickness in KHR_materials_volume, as Blender exports it, is a thin "
           "sheet: right for a window, but a closed shape looks like a bubble. To make it solid, "
           "give it \"thin_walled\": false in a shot's \"materials\"");
    }
    const double distance = volume["attenuationDistance"].number_or(0);
    const Rgb attenuation = volume["attenuationColor"].color_or(kWhite);
    if (thickness <= 0 || distance <= 0 || attenuation == kWhite) return;
    warn(volume,
         "absorption in a volume is approximated as a tint, for the stated thickness. A shot's "
         "\"transmission_color\" makes it exact");
    const auto depth = static_cast<float>(min(thickness / distance, 1e6));
    for (int i = 0; i < 3; ++i) surface_.base_color[i] *= elementary::pow(attenuation[i], depth);
  }

  void read_diffuse_transmission() {
    const Json json = json_.extension("KHR_materials_diffuse_transmission");
    float share = json["diffuseTransmissionFactor"].factor_or(0);
    if (share == 0) return;
    if (const Json texture = json["diffuseTransmissionTexture"]) {
      warn(texture, "a diffuse transmission texture is approximated as a constant half");
      share /= 2;
    }
    surface_.base_color *= 1 - share;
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
    warn(coat["clearcoatNormalTexture"], "a clearcoat's own normal map is ignored");
  }

  const Json& json_;
  Textures& textures_;
  Warnings& warnings_;
  SurfaceParameters surface_;
  std::vector<TextureBinding> bindings_;
  std::optional<uint64_t> uv_set_;
};

}  // namespace

ImportedMaterial import_material(const Json& json, bool has_vertex_colors, Textures& textures,
                                 Warnings& warnings) {
  return MaterialReader(json, textures, warnings).read(has_vertex_colors);
}

}  // namespace ferry::gltf
