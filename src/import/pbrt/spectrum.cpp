#include "import/pbrt/spectrum.h"

#include "base/math/colorimetry.h"
#include "base/math/elementary.h"
#include "import/source_space.h"

namespace ferry::pbrt {
namespace {

constexpr size_t kMaxFileNumbers = 1 << 16;

constexpr Rgb from_chromaticity(double x, double y) {
  return from_xyz({x / y, 1, (1 - x - y) / y});
}

// From wavelengths and values in turn; zero outside them.
Spectrum piecewise_linear(std::vector<double> pairs, const Place& place) {
  if (pairs.empty() || pairs.size() % 2 != 0) {
    place.fail("a spectrum needs pairs of a wavelength and a value");
  }
  for (size_t i = 2; i < pairs.size(); i += 2) {
    if (pairs[i] <= pairs[i - 2]) place.fail("a spectrum's wavelengths must rise");
  }
  return [p = std::move(pairs)](double nanometers) {
    if (p.size() == 2) return p[1];
    for (size_t i = 2; i < p.size() && nanometers >= p[0]; i += 2) {
      if (nanometers > p[i]) continue;
      return mix(p[i - 1], p[i + 1], (nanometers - p[i - 2]) / (p[i] - p[i - 2]));
    }
    return 0.0;
  };
}

std::vector<double> read_spectrum_file(const std::filesystem::path& path) {
  Lexer lexer{InputStream(path)};
  std::vector<double> numbers;
  while (lexer.kind() != Lexer::Kind::kEnd) {
    if (numbers.size() == kMaxFileNumbers) lexer.place().fail("the spectrum is too long");
    numbers.push_back(lexer.take_number());
  }
  return numbers;
}

Rgb project(const Spectrum& spectrum, SpectrumUse use) {
  if (use == SpectrumUse::kIndex) {
    const Vec3f values = to_float(Vec3d{spectrum(612), spectrum(549), spectrum(464)});
    return {values.x, values.y, values.z};
  }
  const Vec3d xyz = to_xyz(spectrum);
  if (use == SpectrumUse::kLight) return xyz.y > 0 ? from_xyz(xyz * (1 / xyz.y)) : Rgb{};
  return from_xyz(xyz) / from_xyz(to_xyz([](double) { return 1.0; }));
}

Vec3d from_wide_space(Vec3d given, const Parameter& parameter, SpectrumUse use,
                      const Context& context) {
  constexpr double kUnseenShare = 0.01;
  const Vec3d color = *find_source_space(parameter.space->usual_name)->to_rec709() * given;
  const double most = max_component(color);
  const bool is_albedo = use == SpectrumUse::kReflectance && max_component(given) <= 1;
  if (max_component(-color) > kUnseenShare * most || (is_albedo && most > 1 + kUnseenShare)) {
    context.unsupported(Unsupported::kColorSpaces, parameter.place,
                        fmt::format("a colour in {} that Rec. 709 does not have is clipped",
                                    parameter.space->name));
  }
  return color;
}

Rgb convert(const Parameter& parameter, SpectrumUse use, const Context& context) {
  const std::vector<double>& v = parameter.numbers;
  const std::string& type = parameter.type;
  if (type == "float" && v.size() == 1) return Rgb::gray(static_cast<float>(v[0]));
  if ((type == "rgb" || type == "color") && v.size() == 3) {
    const Vec3d given{v[0], v[1], v[2]};
    const Vec3d c = parameter.space ? from_wide_space(given, parameter, use, context) : given;
    return {static_cast<float>(c.x), static_cast<float>(c.y), static_cast<float>(c.z)};
  }
  if (type == "blackbody" && v.size() == 1) return project(blackbody(v[0]), SpectrumUse::kLight);
  if (type != "spectrum" || parameter.strings.size() > 1) {
    parameter.place.fail("\"{} {}\" has the wrong type or number of values", type, parameter.name);
  }
  if (parameter.strings.empty()) return project(piecewise_linear(v, parameter.place), use);
  if (const std::optional<Rgb> named = named_spectrum(parameter.strings[0])) return *named;
  const std::filesystem::path path = context.resolve(parameter.strings[0], parameter.place);
  std::vector<double> pairs = parameter.place.blame([&] { return read_spectrum_file(path); });
  return project(piecewise_linear(std::move(pairs), parameter.place), use);
}

// A band of wavelengths: the powers of its place in the visible range, and its share of daylight.
struct Band {
  Vec3d powers;
  Vec3d weight;
};

const std::vector<Band>& daylight_bands() {
  static const std::vector<Band> kBands = [] {
    const Spectrum daylight = blackbody(6504);
    std::vector<Band> bands;
    Vec3d white;
    for (int nanometers = 390; nanometers <= 730; nanometers += 10) {
      const double x = (nanometers - 560) / 170.0;
      const Rgb color = from_xyz(cie_observer(nanometers) * (daylight(nanometers) / daylight(560)));
      white += bands.emplace_back(Band{{1, x, x * x}, {color.r, color.g, color.b}}).weight;
    }
    for (Band& band : bands)
      band.weight = band.weight * Vec3d{1 / white.x, 1 / white.y, 1 / white.z};
    return bands;
  }();
  return kBands;
}

double sigmoid(double x) { return 0.5 + x / (2 * std::sqrt(1 + x * x)); }

// The quadratic whose sigmoid has that colour, by Newton's method with a limit on each step.
Vec3d fit_spectrum(Vec3d color) {
  constexpr int kSteps = 24;
  Vec3d quadratic;
  for (int i = 0; i < kSteps; ++i) {
    Vec3d error = color;
    Matrix3d jacobian{{}, {}, {}};
    for (const Band& band : daylight_bands()) {
      const double x = dot(quadratic, band.powers);
      const Vec3d slope = band.weight / (2 * (1 + x * x) * std::sqrt(1 + x * x));
      error -= band.weight * sigmoid(x);
      jacobian.x += slope;
      jacobian.y += slope * band.powers.y;
      jacobian.z += slope * band.powers.z;
    }
    const Vec3d step = jacobian.inverse() * error;
    if (!is_finite(step) || length(error) < 1e-4) break;
    quadratic += step * min(1.0, (1 + length(quadratic)) / (2 * length(step)));
  }
  return quadratic;
}

}  // namespace

Rgb change_spectrum(Rgb reflectance, const std::function<double(double)>& change) {
  const Vec3d color = {reflectance.r, reflectance.g, reflectance.b};
  const Vec3d quadratic = fit_spectrum(color);
  Vec3d before;
  Vec3d after;
  for (const Band& band : daylight_bands()) {
    const double value = sigmoid(dot(quadratic, band.powers));
    before += band.weight * value;
    after += band.weight * change(value);
  }
  // Colours at the edge of the gamut have no exact fit; what the fit lacks is put back.
  Rgb result;
  for (int i = 0; i < 3; ++i) {
    const double lacking = change(color[i]) - change(clamp(before[i], 0.0, 1.0));
    result[i] = static_cast<float>(max(0.0, after[i] + lacking));
  }
  return result;
}

Rgb to_rgb(const Parameter& parameter, SpectrumUse use, const Context& context) {
  const Rgb color = convert(parameter, use, context);
  if (!is_finite(color)) parameter.place.fail("\"{}\" is out of range", parameter.name);
  if (parameter.type == "float") return color;
  return {max(0.0f, color.r), max(0.0f, color.g), max(0.0f, color.b)};
}

std::optional<Rgb> named_spectrum(std::string_view name) {
  static constexpr std::pair<std::string_view, Rgb> kSpectra[] = {
      {"metal-Ag-eta", {0.155f, 0.117f, 0.138f}},
      {"metal-Ag-k", {4.828f, 3.122f, 2.147f}},
      {"metal-Al-eta", {1.657f, 0.880f, 0.521f}},
      {"metal-Al-k", {9.224f, 6.270f, 4.837f}},
      {"metal-Au-eta", {0.143f, 0.375f, 1.442f}},
      {"metal-Au-k", {3.983f, 2.386f, 1.603f}},
      {"metal-Cu-eta", {0.200f, 0.924f, 1.102f}},
      {"metal-Cu-k", {3.913f, 2.453f, 2.142f}},
      {"metal-CuZn-eta", {0.444f, 0.527f, 1.094f}},
      {"metal-CuZn-k", {3.695f, 2.765f, 1.829f}},
      {"metal-MgO-eta", {1.735f, 1.741f, 1.751f}},
      {"metal-MgO-k", {}},
      {"metal-TiO2-eta", {2.60f, 2.65f, 2.79f}},
      {"metal-TiO2-k", {}},
      {"glass-BK7", Rgb::gray(1.519f)},
      {"glass-BAF10", Rgb::gray(1.673f)},
      {"glass-FK51A", Rgb::gray(1.488f)},
      {"glass-LASF9", Rgb::gray(1.856f)},
      {"glass-F5", Rgb::gray(1.677f)},
      {"glass-F10", Rgb::gray(1.734f)},
      {"glass-F11", Rgb::gray(1.791f)},
      {"stdillum-A", from_chromaticity(0.44757, 0.40745)},
      {"stdillum-D50", from_chromaticity(0.34567, 0.35850)},
      {"stdillum-D65", Rgb::gray(1)},
      {"stdillum-F1", from_chromaticity(0.31310, 0.33727)},
      {"stdillum-F2", from_chromaticity(0.37208, 0.37529)},
      {"stdillum-F3", from_chromaticity(0.40910, 0.39430)},
      {"stdillum-F4", from_chromaticity(0.44018, 0.40329)},
      {"stdillum-F5", from_chromaticity(0.31379, 0.34531)},
      {"stdillum-F6", from_chromaticity(0.37790, 0.38835)},
      {"stdillum-F7", from_chromaticity(0.31292, 0.32933)},
      {"stdillum-F8", from_chromaticity(0.34588, 0.35875)},
      {"stdillum-F9", from_chromaticity(0.37417, 0.37281)},
      {"stdillum-F10", from_chromaticity(0.34609, 0.35986)},
      {"stdillum-F11", from_chromaticity(0.38052, 0.37713)},
      {"stdillum-F12", from_chromaticity(0.43695, 0.40441)},
      {"illum-acesD60", from_chromaticity(0.32168, 0.33767)}};
  for (const auto& [known, color] : kSpectra) {
    if (name == known) return color;
  }
  return std::nullopt;
}

}  // namespace ferry::pbrt
