#include "import/source_space.h"

#include <algorithm>
#include <map>

#include "base/math/elementary.h"

namespace ferry {
namespace {

constexpr Chromaticities kAp0{0.7347f, 0.2653f, 0, 1, 0.0001f, -0.077f, 0.32168f, 0.33767f};
constexpr Chromaticities kP3{0.68f, 0.32f, 0.265f, 0.69f, 0.15f, 0.06f, 0.3127f, 0.329f};
constexpr Chromaticities kRec2020{0.708f, 0.292f, 0.17f, 0.797f, 0.131f, 0.046f, 0.3127f, 0.329f};
constexpr Chromaticities kAdobeRgb{0.64f, 0.33f, 0.21f, 0.71f, 0.15f, 0.06f, 0.3127f, 0.329f};
// As OpenEXR writes it. Its white is only a scale, and is not matched to another.
constexpr Chromaticities kXyz{1, 0, 0, 1, 0, 0, 1 / 3.0f, 1 / 3.0f};

struct NamedSpace {
  SourceSpace space;
  std::string_view names;  // With commas between them.
};

// tests/system/usd/test_usd_color_spaces.py compares these with OpenColorIO's studio config.
constexpr NamedSpace kSpaces[] = {
    {{}, "raw, data, none, identity, Utility - Raw, Non-Color, Generic Data, Role - data"},
    {{},
     "linear, lin_rec709, lin_srgb, lin_rec709_srgb, lin_rec709_scene, Linear Rec.709, "
     "Linear Rec.709 (sRGB), Linear BT.709, Utility - Linear - sRGB, Utility - Linear - Rec.709, "
     "scene-linear Rec.709-sRGB, scene-linear Rec 709/sRGB"},
    {{kRec709Primaries, kSrgbCurve},
     "srgb, srgb_texture, srgb_tx, srgb_rec709_scene, srgb_rec709_display, srgb_display, "
     "sRGB Encoded Rec.709 (sRGB), Utility - sRGB - Texture, Input - Generic - sRGB - Texture"},
    {{kRec709Primaries, {1.8}},
     "gamma18, g18_rec709, g18_rec709_tx, g18_rec709_scene, g18_encoded_rec709, "
     "Gamma 1.8 Encoded Rec.709, Gamma 1.8 Rec.709 - Texture, Gamma 1.8 / Rec.709, "
     "Utility - Gamma 1.8 - Rec.709 - Texture"},
    {{kRec709Primaries, {2.2}},
     "gamma22, g22_rec709, g22_rec709_tx, g22_rec709_scene, g22_rec709_display, "
     "g22_encoded_rec709, Gamma 2.2 Encoded Rec.709, Gamma 2.2 Rec.709 - Texture, "
     "Gamma 2.2 / Rec.709, Gamma 2.2 Rec.709 - Display, Utility - Gamma 2.2 - Rec.709 - Texture"},
    {{kRec709Primaries, {2.4}},
     "gamma24, g24_rec709, g24_rec709_tx, g24_rec709_scene, g24_rec709_display, rec709_display, "
     "g24_encoded_rec709, Gamma 2.4 Encoded Rec.709, Gamma 2.4 Rec.709 - Texture, Rec.1886, "
     "Rec.1886 Rec.709 - Display, Rec.1886 / Rec.709 video, Utility - Rec.709 - Display"},
    {{kRec709Primaries, {1 / 0.45, 0.099}},
     "Camera Rec.709, rec709_camera, Utility - Rec.709 - Camera, itu709_rec709_scene"},
    {{kAp1Primaries}, "ACEScg, lin_ap1, lin_ap1_scene, ACES - ACEScg, Linear ACEScg"},
    {{kAp1Primaries, {2.2}},
     "g22_ap1, g22_ap1_tx, g22_ap1_scene, g22_encoded_ap1, Gamma 2.2 Encoded AP1, "
     "Gamma 2.2 AP1 - Texture"},
    {{kAp1Primaries, kSrgbCurve},
     "srgb_ap1, srgb_ap1_scene, sRGB Encoded AP1, srgb_encoded_ap1_tx, sRGB Encoded AP1 - Texture"},
    {{kAp0}, "ACES2065-1, aces, lin_ap0, lin_ap0_scene, ACES - ACES2065-1, Linear ACES"},
    {{kP3},
     "lin_p3d65, lin_displayp3, lin_p3d65_scene, Linear P3-D65, Linear Display P3, "
     "Linear DCI-P3 D65, Utility - Linear - P3-D65, scene-linear DCI-P3 D65"},
    {{kP3, kSrgbCurve},
     "srgb_p3d65, srgb_displayp3, srgb_p3d65_scene, srgb_p3d65_display, sRGB Encoded P3-D65, "
     "srgb_encoded_p3d65_tx, sRGB Encoded P3-D65 - Texture, Display P3, Display P3 - Display"},
    {{kP3, {2.6}}, "g26_p3d65_display, Gamma 2.6 P3-D65 - Display, P3-D65 - Display"},
    {{kRec2020},
     "lin_rec2020, lin_rec2020_scene, Linear Rec.2020, Utility - Linear - Rec.2020, "
     "scene-linear Rec.2020"},
    {{kAdobeRgb},
     "lin_adobergb, lin_adobergb_scene, Linear AdobeRGB, Utility - Linear - Adobe RGB"},
    {{kAdobeRgb, {563 / 256.0}},
     "adobergb, g22_adobergb_scene, g22_encoded_adobergb, Gamma 2.2 Encoded AdobeRGB"},
    {{kXyz}, "lin_ciexyzd65_scene, cie_xyz_d65_scene, CIE XYZ-D65 - Scene-referred"},
};

std::string key_of(std::string_view name) {
  if (name.starts_with("ocio:")) name.remove_prefix(5);
  std::string key;
  for (const unsigned char letter : name) {
    if (std::isalnum(letter) != 0 || letter > 127) key += static_cast<char>(std::tolower(letter));
  }
  return key;
}

Vec3d xyz_of(const Chromaticities& xy, size_t index) {
  const double x = xy[2 * index];
  const double y = xy[2 * index + 1];
  return {x, y, 1 - x - y};
}

Vec3d white_of(const Chromaticities& xy) { return xyz_of(xy, 3) / double{xy[7]}; }

Matrix3d scaling(Vec3d by) { return {{by.x, 0, 0}, {0, by.y, 0}, {0, 0, by.z}}; }

Matrix3d to_xyz(const Chromaticities& xy) {
  const Matrix3d primaries{xyz_of(xy, 0), xyz_of(xy, 1), xyz_of(xy, 2)};
  return primaries * scaling(primaries.inverse() * white_of(xy));
}

Matrix3d adaptation(Vec3d from_white, Vec3d to_white) {
  constexpr Matrix3d kBradford{
      {0.8951, -0.7502, 0.0389}, {0.2664, 1.7135, -0.0685}, {-0.1614, 0.0367, 1.0296}};
  const Vec3d from = kBradford * from_white;
  const Vec3d to = kBradford * to_white;
  return kBradford.inverse() * scaling({to.x / from.x, to.y / from.y, to.z / from.z}) * kBradford;
}

}  // namespace

float TransferCurve::decode(float value) const {
  if (gamma == 1) return value;
  const auto bent = [&](double x) { return elementary::pow((x + bias) / (1 + bias), gamma); };
  const double knee = bias / (gamma - 1);
  if (value > knee && value > 0) return to_float(bent(value));
  return knee > 0 ? to_float(value * bent(knee) / knee) : 0;
}

bool SourceSpace::has_primaries(const Chromaticities& others) const {
  return std::ranges::equal(primaries, others,
                            [](float a, float b) { return std::abs(a - b) < 5e-4f; });
}

std::optional<Matrix3d> SourceSpace::to_rec709() const {
  if (has_primaries(kRec709Primaries)) return Matrix3d{};
  const Matrix3d adapt = has_primaries(kXyz)
                             ? Matrix3d{}
                             : adaptation(white_of(primaries), white_of(kRec709Primaries));
  const Matrix3d matrix = to_xyz(kRec709Primaries).inverse() * adapt * to_xyz(primaries);
  if (!std::isnormal(to_float(matrix.determinant()))) return std::nullopt;
  return matrix;
}

std::optional<SourceSpace> find_source_space(std::string_view name) {
  static const auto kByKey = [] {
    std::map<std::string, SourceSpace> spaces;
    for (const auto& [space, names] : kSpaces) {
      for (size_t start = 0, end = 0; start < names.size(); start = end + 1) {
        end = min(names.find(',', start), names.size());
        spaces[key_of(names.substr(start, end - start))] = space;
      }
    }
    return spaces;
  }();
  const auto found = kByKey.find(key_of(name));
  if (found == kByKey.end()) return std::nullopt;
  return found->second;
}

TexelImage converted(TexelImage image, const SourceSpace& space, TexelFormat format) {
  const Matrix3d matrix = space.to_rec709().value();
  for (uint32_t& texel : image.texels) {
    const Rgb c = decode_texel(image.format, texel).color;
    const TransferCurve& curve = space.curve;
    const Vec3f light =
        to_float(matrix * Vec3d{curve.decode(c.r), curve.decode(c.g), curve.decode(c.b)});
    texel = encode_texel(format, {{light.x, light.y, light.z}});
  }
  image.format = format;
  return image;
}

}  // namespace ferry
