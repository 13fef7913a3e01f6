#include "import/pbrt/material_library.h"

#include "base/math/elementary.h"
#include "import/pbrt/coated_base.h"
#include "import/pbrt/hair_material.h"

namespace ferry::pbrt {
namespace {

constexpr int kMaxDepth = 8;

const Texture kOne = Texture::constant(1);

Rgb root(Rgb c) { return {safe_sqrt(c.r), safe_sqrt(c.g), safe_sqrt(c.b)}; }

// The k with which a conductor of index one reflects that much face on.
Rgb absorption_for(Rgb reflectance, Rgb, Rgb) {
  Rgb k;
  for (int i = 0; i < 3; ++i) {
    const float r = clamp(reflectance[i], 0.0f, 0.9999f);
    k[i] = 2 * std::sqrt(r / (1 - r));
  }
  return k;
}

// The named glasses are known only by their index for green.
bool disperses(const Parameter& index, const Context& context) {
  if (index.type != "spectrum") return false;
  if (!index.strings.empty() && index.strings[0].starts_with("glass-")) return true;
  const Rgb values = to_rgb(index, SpectrumUse::kIndex, context);
  return values != Rgb::gray(values.g);
}

}  // namespace

const Surface& MaterialLibrary::named(const std::string& name, const Place& place) {
  if (const auto found = named_.find(name); found != named_.end()) return found->second;
  Statement* statement = definitions_.find(Definitions::Kind::kMaterial, name);
  if (!statement) place.fail("the material \"{}\" is not defined", printable(name));
  Surface surface = build(*statement);
  surface.name = name;
  context_.count_entry(place, 2 * name.size() + sizeof(surface));
  return named_[name] = std::move(surface);
}

Surface MaterialLibrary::build(Statement& statement) {
  if (statement.type() == "mix") return mixture(statement);
  Surface surface{statement.type()};
  surface.bump = textures_.get(statement, "displacement", TextureUse::kNumber, 0);
  if (const std::string file = statement.string("normalmap"); !file.empty()) {
    surface.normal =
        textures_.image(file, statement.place(), TextureUse::kColor, false, kFlatNormal)
            .value_or(Texture{});
  }
  if (build_exactly(statement, surface)) {
    statement.report_unused(context_, Unsupported::kMaterials);
  } else {
    approximate(statement, surface);
  }
  return surface;
}

bool MaterialLibrary::build_exactly(Statement& statement, Surface& surface) {
  const std::string& type = statement.type();
  if (type == "diffuse") {
    surface.base_color = color(statement, "reflectance", 0.5f);
  } else if (type == "coateddiffuse") {
    surface.base_color = color(statement, "reflectance", 0.5f);
    surface.coat_ior = ior(statement, "eta", 1.5f);
    add_coat(statement, surface, "");
    const uint32_t depth = statement.integer("maxdepth", 10, 1, INT32_MAX);
    surface.base_color = base_under_coat(surface, min(divide_up(depth, 2u), 32u));
  } else if (type == "conductor") {
    add_conductor(statement, surface, "", 1);
  } else if (type == "coatedconductor") {
    surface.coat_ior = ior(statement, "interface.eta", 1.5f);
    add_conductor(statement, surface, "conductor.", surface.coat_ior);
    add_coat(statement, surface, "interface.");
  } else if (type == "dielectric" || type == "thindielectric") {
    surface.base_color = surface.specular_weight = surface.transmission_weight = kOne;
    surface.ior = ior(statement, "eta", 1.5f);
    surface.thin_walled = type == "thindielectric";
    if (!surface.thin_walled)
      std::tie(surface.roughness, surface.anisotropy) = facets(statement, "");
  } else if (type == "hair") {
    surface.hair = read_hair(statement, textures_);
    surface.ior = ior(statement, "eta", 1.55f);
  } else if (type == "diffusetransmission") {
    const Texture scale = Texture::constant(static_cast<float>(statement.number("scale", 1)));
    surface.base_color =
        multiply(TextureUse::kColor, color(statement, "reflectance", 0.25f), scale);
    surface.diffuse_transmission =
        multiply(TextureUse::kColor, color(statement, "transmittance", 0.25f), scale);
  } else if (type == "subsurface") {
    add_subsurface(statement, surface);
  } else {
    return false;
  }
  return true;
}

void MaterialLibrary::approximate(Statement& statement, Surface& surface) {
  const std::string& type = statement.type();
  const auto find = [&](const char* name) {
    return textures_.find(statement, name, TextureUse::kColor);
  };
  if (type == "interface" || type == "none" || type.empty()) {
    surface.coverage = {};
    return;
  }
  const std::optional<Texture> albedo = find("reflectance");
  statement.unsupported(context_, Unsupported::kMaterials, " is approximated by a diffuse surface");
  surface.base_color = albedo ? *albedo : color(statement, "Kd", 0.5f);
}

Surface MaterialLibrary::mixture(Statement& statement) {
  const Parameter* names = statement.find("materials");
  if (!names || names->strings.size() != 2) {
    statement.place().fail("a mix needs \"string materials\" with two names");
  }
  if (++depth_ > kMaxDepth) names->place.fail("the mix is made from itself, or nested too deeply");
  const Texture amount = textures_.get(statement, "amount", TextureUse::kNumber, 0.5f);
  // The one that has no share is not looked at.
  const Surface& a = named(names->strings[amount.is_constant(1) ? 1 : 0], names->place);
  const Surface& b = named(names->strings[amount.is_constant(0) ? 0 : 1], names->place);
  --depth_;
  if (&a != &b && !blends_exactly(a, b, amount)) {
    statement.unsupported(context_, Unsupported::kMaterials,
                          " is approximated by mixing the two materials' parameters");
  }
  return blend(a, b, amount);
}

void MaterialLibrary::add_conductor(Statement& statement, Surface& surface,
                                    const std::string& prefix, float outer_ior) {
  const auto index = [&](const char* name, const char* of_copper) {
    return textures_.find(statement, prefix + name, TextureUse::kColor, SpectrumUse::kIndex)
        .value_or(Texture{*named_spectrum(of_copper)});
  };
  Texture eta = index("eta", "metal-Cu-eta");
  Texture k = index("k", "metal-Cu-k");
  const auto reflectance = textures_.find(statement, "reflectance", TextureUse::kColor);
  if (reflectance) {
    eta = kOne;
    k = combine("absorption", TextureUse::kColor, absorption_for, *reflectance);
  }
  eta.factor *= 1 / outer_ior;
  k.factor *= 1 / outer_ior;
  make_conductor(surface, eta, k);
  if (reflectance && reflectance->pattern && outer_ior == 1) {
    // The artist's own image will serve, and spares the scene two more.
    surface.base_color = *reflectance;
    surface.specular_color = kOne;
  }
  std::tie(surface.roughness, surface.anisotropy) = facets(statement, prefix);
}

void MaterialLibrary::add_coat(Statement& statement, Surface& surface, const std::string& prefix) {
  surface.coat_weight = kOne;
  std::tie(surface.coat_roughness, surface.coat_anisotropy) = facets(statement, prefix);
  statement.accept({"g", "maxdepth", "nsamples"});
  const Texture thickness = textures_.get(statement, "thickness", TextureUse::kNumber, 0.01f);
  if (!is_black(color(statement, "albedo", 0).factor) || thickness.pattern) {
    statement.unsupported(context_, Unsupported::kMaterials,
                          ": a coat that scatters or varies in thickness is made clear");
    return;
  }
  surface.coat_absorption = max(0.0f, thickness.number());
}

Texture MaterialLibrary::color(Statement& statement, std::string_view name, float fallback) {
  return textures_.get(statement, name, TextureUse::kColor, fallback);
}

// pbrt's roughness is the GGX alpha or, if it is remapped, the square of that.
std::pair<Texture, Texture> MaterialLibrary::facets(Statement& statement,
                                                    const std::string& prefix) {
  const auto find = [&](const char* name) {
    return textures_.find(statement, prefix + name, TextureUse::kNumber);
  };
  const Texture both = find("roughness").value_or(Texture{});
  const Texture u = find("uroughness").value_or(both);
  const Texture v = find("vroughness").value_or(both);
  const bool remapped = statement.flag("remaproughness", true);
  const auto alpha = [remapped](Rgb r) { return remapped ? root(r) : r; };
  const std::string kind = remapped ? "fourth root" : "root";
  if (u.hash() == v.hash()) {
    const auto perceptual = [alpha](Rgb r, Rgb, Rgb) { return root(alpha(r)); };
    return {combine(kind, TextureUse::kNumber, perceptual, u), {}};
  }
  // These invert OpenPBR's mapping.
  const auto perceptual = [alpha](Rgb a, Rgb b, Rgb) {
    return root(root((alpha(a) * alpha(a) + alpha(b) * alpha(b)) * 0.5f));
  };
  const auto anisotropy = [alpha](Rgb a, Rgb b, Rgb) {
    const float along = max(alpha(a).g, 0.0f);
    const float across = max(alpha(b).g, 0.0f);
    return Rgb::gray(along == across ? 0 : (along - across) / max(along, across));
  };
  return {combine(kind + " of two", TextureUse::kNumber, perceptual, u, v),
          combine(kind + "'s anisotropy", TextureUse::kNumber, anisotropy, u, v)};
}

float MaterialLibrary::ior(Statement& statement, const std::string& name, float fallback) {
  const auto eta = textures_.find(statement, name, TextureUse::kNumber, SpectrumUse::kIndex);
  if (!eta) return fallback;
  const Parameter& parameter = *statement.find(name);
  if (eta->pattern) {
    statement.unsupported(context_, Unsupported::kMaterials,
                          ": an index of refraction that varies is made constant");
    return fallback;
  }
  // A sheet or a coat bends no ray for good, and so parts no colours.
  if (statement.type() == "dielectric" && disperses(parameter, context_))
    statement.unsupported(context_, Unsupported::kSpectral, ": dispersion is ignored");
  if (eta->number() < 0) parameter.place.fail("\"{}\" is negative", name);
  return eta->number() == 0 ? 1 : eta->number();
}

}  // namespace ferry::pbrt
