#include "import/pbrt/light_source.h"

#include "base/math/elementary.h"
#include "import/image_file.h"

namespace ferry::pbrt {
namespace {

using std::numbers::pi;

Rgb brightness(Statement& statement, std::string_view name, const Context& context) {
  const Parameter* parameter = statement.find(name);
  const Rgb color = (parameter ? to_rgb(*parameter, SpectrumUse::kLight, context) : Rgb::gray(1)) *
                    static_cast<float>(statement.number("scale", 1));
  if (!is_finite(color) || color.r < 0 || color.g < 0 || color.b < 0) {
    statement.place().fail("the light's brightness is negative or too large");
  }
  return color;
}

// The factor that "power" or "illuminance" asks for, given what the light has without it.
float normalization(Statement& statement, std::string_view name, double unscaled) {
  const double wanted = statement.number(name, -1);
  return wanted > 0 && unscaled > 0 ? static_cast<float>(wanted / unscaled) : 1;
}

Vec3d direction(Statement& statement, const Transform& to_world) {
  const Vec3d from = statement.point("from", {});
  const Vec3d result = normalize_or(to_world.vector(statement.point("to", {0, 0, 1}) - from), {});
  if (result == Vec3d{}) statement.place().fail("the light has no direction");
  return result;
}

PointLight make_point(Statement& statement, const Transform& to_world, const Context& context) {
  const Rgb intensity = brightness(statement, "I", context);
  return {to_world.point(statement.point("from", {})),
          intensity * normalization(statement, "power", 4 * pi)};
}

SpotLight make_spot(Statement& statement, const Transform& to_world, const Context& context) {
  const double outer =
      clamp(statement.number("coneangle", statement.number("fov", 60) / 2), 0.0, 180.0);
  const double inner = clamp(outer - statement.number("conedeltaangle", 5), 0.0, outer);
  const double solid_angle =
      pi * (2 - elementary::cos(radians(inner)) - elementary::cos(radians(outer)));
  const Rgb intensity = brightness(statement, "I", context);
  return {to_world.point(statement.point("from", {})), direction(statement, to_world),
          intensity * normalization(statement, "power", solid_angle), inner, outer};
}

// pbrt's measure of an equal-area image, which is half the irradiance on a surface facing +z.
double image_illuminance(const TexelImage& image) {
  double sum = 0;
  const auto from_middle = [&](uint32_t i) { return std::abs((2.0 * i + 1) / image.width - 1); };
  for (uint32_t y = 0; y < image.height; ++y) {
    for (uint32_t x = 0; x < image.width; ++x) {
      const double cosine = 1 - square(from_middle(x) + from_middle(y));
      if (cosine > 0) sum += cosine * luminance(image.at(x, y).color);
    }
  }
  return sum * 2 * pi / static_cast<double>(image.texels.size());
}

TexelImage load_environment(const std::filesystem::path& path, const SceneSink& sink) {
  const ByteSource file = ByteSource::of_file(path);
  const ImageHeader header = probe_image(file);
  if (const uint64_t needed = header.memory; needed > sink.importer_memory()) {
    throw BadInput("{}: needs {} of memory, and --memory leaves {} for it", file.name(),
                   format_size(needed), format_size(sink.importer_memory()));
  }
  // pbrt heeds the colour space only of a file of floats.
  return header.holds_light ? decode_picture(file) : decode_image(file, kColorImage);
}

EnvironmentLight make_environment(Statement& statement, const Transform& to_world,
                                  const Context& context) {
  EnvironmentLight light{brightness(statement, "L", context)};
  const Place& place = statement.place();
  const std::string file_name = statement.string("filename");
  const auto found = file_name.empty() ? std::nullopt : context.find_image(file_name, place);
  if (!found) {
    light.radiance *= normalization(statement, "illuminance", pi);
    return light;
  }
  const std::filesystem::path& path = *found;
  const TexelImage image = place.blame([&] { return load_environment(path, context.sink); });
  if (image.width != image.height) {
    place.fail("{} is {} x {}, but pbrt-v4's environment maps are square (equal-area)",
               path.string(), image.width, image.height);
  }
  if (!to_world.inverse()) place.fail("the light's transform is singular");
  light.radiance *= normalization(statement, "illuminance", image_illuminance(image));
  light.image = context.sink.add_shot_image(image);
  light.mapping = EnvironmentLight::Mapping::kEqualArea;
  light.to_world = to_world.linear;
  return light;
}

}  // namespace

Light make_light(Statement& statement, const Transform& to_world, const Context& context) {
  const std::string& type = statement.type();
  Light light;
  if (type == "point" || type == "goniometric") {
    light.source = make_point(statement, to_world, context);
  } else if (type == "spot" || type == "projection") {
    light.source = make_spot(statement, to_world, context);
  } else if (type == "distant") {
    const Rgb irradiance = brightness(statement, "L", context);
    light.source = DistantLight{direction(statement, to_world),
                                irradiance * normalization(statement, "illuminance", 1)};
  } else if (type == "infinite") {
    light.source = make_environment(statement, to_world, context);
  } else {
    statement.place().fail("unknown light \"{}\"", printable(type));
  }
  if (type == "projection" || (type == "goniometric" && statement.find("filename"))) {
    statement.unsupported(context, Unsupported::kLights,
                          " is approximated by a light without its image");
  } else {
    statement.accept({"nsamples", "samples"});
    statement.report_unused(context, Unsupported::kLights);
  }
  return light;
}

float Emitter::scale_for(double area) const {
  return power > 0 && area > 0 ? static_cast<float>(power / (pi * area * (two_sided ? 2 : 1))) : 1;
}

Emitter make_emitter(Statement& statement, TextureLibrary& textures, const Context& context) {
  if (statement.type() != "diffuse" && statement.type() != "area") {
    statement.place().fail("unknown area light \"{}\"", printable(statement.type()));
  }
  Emitter emitter{{}, statement.flag("twosided", false), statement.number("power", 0)};
  if (const std::string file_name = statement.string("filename"); !file_name.empty()) {
    emitter.radiance =
        textures.image(file_name, statement.place(), TextureUse::kColor, true).value_or(Texture{});
    emitter.radiance.wrap = Wrap::kClamp;
    if (emitter.power > 0)
      statement.unsupported(context, Unsupported::kLights,
                            ": \"power\" takes the image to be white");
  }
  emitter.radiance.factor = brightness(statement, "L", context);
  statement.accept({"nsamples", "samples"});
  statement.report_unused(context, Unsupported::kLights);
  return emitter;
}

}  // namespace ferry::pbrt
