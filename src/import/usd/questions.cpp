#include "import/usd/questions.h"

#include "base/math/colorimetry.h"
#include "import/image_file.h"
#include "import/usd/programs.h"
#include "import/usd/textures.h"

namespace ferry::usd {
namespace {

constexpr size_t kLongestText = 80;

nlohmann::json describe(const std::optional<SourceSpace>& space) {
  const std::optional<Matrix3d> matrix = space ? space->to_rec709() : std::nullopt;
  if (!space || !matrix) return nullptr;
  const auto& [x, y, z] = *matrix;
  nlohmann::json primaries = {{x.x, y.x, z.x}, {x.y, y.y, z.y}, {x.z, y.z, z.z}};
  if (space->has_primaries(kRec709Primaries)) primaries = "rec709";
  if (space->has_primaries(kAp1Primaries)) primaries = "ap1";
  return {{"gamma", space->curve.gamma}, {"bias", space->curve.bias}, {"primaries", primaries}};
}

nlohmann::json describe_image(const Json& file) {
  try {
    const ImageHeader header = probe_image(open_file(file));
    return {{"space", describe(header.space)},
            {"space_name", header.space_name.substr(0, kLongestText)},
            {"wraps", header.wraps.substr(0, kLongestText)},
            {"sky_layout", header.sky_layout.substr(0, kLongestText)},
            {"has_byte_colors", header.has_byte_colors},
            {"holds_light", header.holds_light}};
  } catch (const BadInput&) {
    return nullptr;  // It is reported if the image is used.
  }
}

nlohmann::json answer(const Json& question) {
  if (const Json file = question["file"]) return describe_image(file);
  if (const Json name = question["name"]) return describe(find_source_space(name.text()));
  if (const Json steps = question["steps"]) {
    Rgb value;
    run_on_texels(*read_program(steps), {}, {&value, 1});
    return {value.r, value.g, value.b};
  }
  if (const Json kelvin = question["kelvin"]) {
    const Rgb color =
        color_of_temperature(clamp<double>(kelvin.number(), kColdestKelvin, kHottestKelvin));
    return {color.r, color.g, color.b};
  }
  SourceSpace space;
  for (size_t i = 0; i < space.primaries.size(); ++i)
    space.primaries[i] = static_cast<float>(question["primaries"].at(i).number());
  return describe(space);
}

}  // namespace

std::string answer_to(const Json& question) {
  return answer(question).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace) + '\n';
}

}  // namespace ferry::usd
