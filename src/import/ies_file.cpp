#include "import/ies_file.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "base/math/elementary.h"
#include "base/units.h"
#include "shading/lights/ies_profile.h"

namespace ferry {
namespace {

constexpr uint32_t kRows = 180 * 4 + 1;
constexpr uint32_t kColumns = 360 * 4 / 5;
constexpr size_t kMostAngles = 4096;
constexpr double kMostCandelas = 1e12;

// The numbers that follow a file's line of TILT. Blanks and commas separate them.
class Numbers {
 public:
  Numbers(std::string_view text, const std::string& name) : rest_(text), name_(name) {}

  [[noreturn]] void fail(std::string_view why) const { throw BadInput("{}: {}", name_, why); }

  double take(std::string_view what, double least = -1e30, double most = 1e30) {
    rest_.remove_prefix(min(rest_.size(), rest_.find_first_not_of(" \t\r\n,+")));
    double number = 0;
    const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), number);
    if (error != std::errc{}) fail(fmt::format("has no number where {} should be", what));
    if (!(number >= least && number <= most))
      fail(fmt::format("{} must be from {:g} to {:g}, not {:g}", what, least, most, number));
    rest_.remove_prefix(end - rest_.data());
    return number;
  }

  size_t take_count(std::string_view what) {
    return static_cast<size_t>(take(what, 1, kMostAngles));
  }

  void skip(size_t count, std::string_view what) {
    for (size_t i = 0; i < count; ++i) take(what);
  }

  std::vector<double> take_angles(size_t count, std::string_view what, double most) {
    std::vector<double> angles;
    while (angles.size() < count)
      angles.push_back(take(what, angles.empty() ? 0 : angles.back(), most));
    return angles;
  }

 private:
  std::string_view rest_;
  const std::string& name_;
};

// Two neighbours in a list of angles, and the share of the second.
struct Between {
  size_t first;
  size_t second;
  double share;
};

// The angle must lie within the list.
Between find_between(std::span<const double> angles, double angle) {
  const size_t second = std::ranges::lower_bound(angles, angle) - angles.begin();
  if (second == 0) return {0, 0, 0};
  return {second - 1, second, (angle - angles[second - 1]) / (angles[second] - angles[second - 1])};
}

struct Photometry {
  // A file gives only the planes that its luminaire's symmetry does not imply.
  Between planes_around(double angle) const {
    const double first = horizontal.front();
    const double last = horizontal.back();
    if (first == 0 && (last == 90 || last == 180)) angle = min(angle, 360 - angle);
    if (first == 0 && last == 90) angle = min(angle, 180 - angle);
    if (first == 90 && last == 270 && angle < 90) angle = 180 - angle;
    if (first == 90 && last == 270 && angle > 270) angle = 540 - angle;
    if (angle >= first && angle <= last) return find_between(horizontal, angle);
    const double past_last = angle > last ? angle - last : angle + 360 - last;
    return {horizontal.size() - 1, 0, past_last / (first + 360 - last)};
  }

  double candelas_at(double vertical_angle, double horizontal_angle) const {
    if (vertical_angle < vertical.front() || vertical_angle > vertical.back()) return 0;
    const Between down = find_between(vertical, vertical_angle);
    const auto in_plane = [&](size_t plane) {
      const double* values = &candelas[plane * vertical.size()];
      return mix(values[down.first], values[down.second], down.share);
    };
    const Between round = planes_around(horizontal_angle);
    return mix(in_plane(round.first), in_plane(round.second), round.share);
  }

  std::vector<double> vertical;
  std::vector<double> horizontal;
  std::vector<double> candelas;  // Plane by plane.
};

Numbers skip_header(std::string_view text, const std::string& name) {
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find_first_of("\r\n"));
    rest.remove_prefix(min(rest.size(), line.size() + 1));
    if (!line.substr(min(line.size(), line.find_first_not_of(" \t"))).starts_with("TILT")) continue;
    if (line.find('=') == std::string_view::npos) continue;
    Numbers numbers(rest, name);
    if (line.find("INCLUDE") != std::string_view::npos) {
      numbers.skip(1, "the lamp's geometry");
      numbers.skip(2 * numbers.take_count("the number of tilt angles"), "the table of tilt");
    }
    return numbers;
  }
  throw BadInput("{}: is not an IES file, since no line starts with TILT=", name);
}

Photometry read_photometry(Numbers numbers) {
  numbers.skip(2, "the lamps and their lumens");
  double factor = numbers.take("the candela multiplier", 0, kMostCandelas);
  const size_t verticals = numbers.take_count("the number of vertical angles");
  const size_t horizontals = numbers.take_count("the number of horizontal angles");
  if (numbers.take("the photometric type", 1, 3) != 1)
    numbers.fail("has type A or B photometry, and Ferry reads only type C");
  numbers.skip(4, "the luminaire's size");
  factor *= numbers.take("the ballast factor", 0, kMostCandelas);
  numbers.skip(2, "the input watts");

  Photometry photometry;
  photometry.vertical = numbers.take_angles(verticals, "a vertical angle", 180);
  photometry.horizontal = numbers.take_angles(horizontals, "a horizontal angle", 360);
  while (photometry.candelas.size() < verticals * horizontals) {
    // A meter's noise can make a dark direction slightly negative.
    photometry.candelas.push_back(max(0.0, numbers.take("an intensity")) * factor);
    if (photometry.candelas.back() > kMostCandelas)
      numbers.fail("has an intensity over 1e12 candelas");
  }
  return photometry;
}

double unscaled_angle(double angle, double scale) {
  if (scale == 0) return angle;
  return clamp(scale > 0 ? angle / scale : 180 + (180 - angle) / scale, 0.0, 180.0);
}

TexelImage tabulate(const Photometry& photometry, double angle_scale) {
  TexelImage image{photometry.horizontal.size() == 1 ? 1 : kColumns, kRows, TexelFormat::kFloat};
  for (uint32_t row = 0; row < image.height; ++row) {
    const double vertical = unscaled_angle(180.0 * row / (kRows - 1), angle_scale);
    for (uint32_t column = 0; column < image.width; ++column) {
      const double candelas = photometry.candelas_at(vertical, 360.0 * column / kColumns);
      image.texels.push_back(std::bit_cast<uint32_t>(static_cast<float>(candelas)));
    }
  }
  return image;
}

}  // namespace

TexelImage decode_ies(const ByteSource& file, IesScale scale, double angle_scale) {
  if (file.size() > kMaxIesBytes)
    throw BadInput("{}: an IES file may be at most {}", file.name(), format_size(kMaxIesBytes));
  const Bytes bytes = file.read(0, file.size());
  const Photometry photometry = read_photometry(skip_header(text_of(bytes), file.name()));

  TexelImage image = tabulate(photometry, angle_scale);
  if (scale == IesScale::kCandelas) return image;
  const IesProfile profile(tabulate(photometry, 0), file.name());
  const double hemispheres = photometry.vertical.back() - photometry.vertical.front() > 95 ? 2 : 1;
  const double mean = profile.mean() * (1 - elementary::cos(profile.reach())) / hemispheres;
  if (mean == 0) return image;
  for (uint32_t& texel : image.texels)
    texel = std::bit_cast<uint32_t>(static_cast<float>(std::bit_cast<float>(texel) / mean));
  return image;
}

}  // namespace ferry
