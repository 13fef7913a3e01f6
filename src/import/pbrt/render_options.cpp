#include "import/pbrt/render_options.h"

#include "base/math/elementary.h"
#include "base/sampling/sampler.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/up_axis.h"

namespace ferry::pbrt {
namespace {

std::optional<PixelRect> read_crop(Statement& film, uint32_t width, uint32_t height) {
  const std::span<const double> bounds = film.numbers("pixelbounds", 4);
  const std::span<const double> window = film.numbers("cropwindow", 4);
  if (bounds.empty() && window.empty()) return std::nullopt;
  const auto edge = [&](size_t i) {
    const double size = i < 2 ? width : height;
    // In float, as pbrt does it, so that 0.1 of 100 pixels is 10.
    const double pixels =
        window.empty() ? bounds[i] : static_cast<float>(window[i]) * static_cast<float>(size);
    return static_cast<uint32_t>(clamp(std::ceil(pixels), 0.0, size));
  };
  const PixelRect crop{min(edge(0), edge(1)), min(edge(2), edge(3)), max(edge(0), edge(1)),
                       max(edge(2), edge(3))};
  if (crop.area() == 0) film.place().fail("the film's crop holds no pixel");
  return crop;
}

void read_film(Statement& film, Shot& shot, const Context& context) {
  shot.width = film.integer("xresolution", 1280, 1, kMaxResolution);
  shot.height = film.integer("yresolution", 720, 1, kMaxResolution);
  shot.crop = read_crop(film, shot.width, shot.height);
  shot.camera.exposure = film.number("iso", 100) / 100;
  if (film.string("sensor", "cie1931") != "cie1931")
    film.unsupported(context, Unsupported::kColorSpaces, ": \"sensor\" is ignored");
  if (film.number("whitebalance", 0) != 0)
    film.unsupported(context, Unsupported::kColorSpaces, ": \"whitebalance\" is ignored");
  if (film.type() == "gbuffer") shot.aovs = {true, true, true};
  if (film.type() == "spectral")
    film.unsupported(context, Unsupported::kSpectral, " is read as \"rgb\"");
  film.accept({"filename", "diagonal", "savefp16", "nbuckets", "lambdamin", "lambdamax"});
  film.report_unused(context, Unsupported::kOutputs);
}

PixelFilter read_filter(Statement& statement, const Context& context) {
  using enum PixelFilter::Shape;
  const std::string& type = statement.type();
  if (type.empty()) return {};
  if (type != "box" && type != "triangle" && type != "gaussian") {
    statement.warn(context, " is approximated by a narrow Gaussian");
    return {kGaussian, 1.2};
  }
  PixelFilter filter = type == "box"        ? PixelFilter{kBox, 0.5}
                       : type == "triangle" ? PixelFilter{kTriangle, 2}
                                            : PixelFilter{kGaussian, 1.5};
  const double x_radius = statement.number("xradius", filter.radius);
  const double y_radius = statement.number("yradius", filter.radius);
  filter.radius = (x_radius + y_radius) / 2;
  const double three_sigmas = type == "gaussian" ? 3 * statement.number("sigma", 0.5) : 0;
  if (x_radius != y_radius || (type == "gaussian" && filter.radius < three_sigmas)) {
    statement.warn(context, " is approximated by one of about the same width");
  }
  if (type == "gaussian") filter.radius = min(1.2 * filter.radius, three_sigmas);
  statement.report_unused(context, std::nullopt);
  return filter;
}

void read_sampler(Statement& sampler, Shot& shot, const Context& context) {
  const uint64_t samples = sampler.type() == "stratified"
                               ? uint64_t{sampler.integer("xsamples", 4, 1, INT32_MAX)} *
                                     sampler.integer("ysamples", 4, 1, INT32_MAX)
                               : sampler.integer("pixelsamples", 16, 1, INT32_MAX);
  if (samples > kMaxSamples) {
    sampler.warn(context, fmt::format(": samples are limited to {}", kMaxSamples));
  }
  shot.samples = min<uint64_t>(samples, kMaxSamples);
  shot.seed = static_cast<uint32_t>(static_cast<int64_t>(
      clamp(sampler.number("seed", static_cast<double>(shot.seed)), -0x1p32, 0x1p32)));
  sampler.accept({"randomization", "jitter"});
  sampler.report_unused(context, std::nullopt);
}

uint32_t read_bounces(Statement& integrator, const Context& context) {
  const uint32_t depth = integrator.integer("maxdepth", 5, 0, INT32_MAX);
  if (depth > kMaxBounces) {
    integrator.warn(context, fmt::format(": \"maxdepth\" is limited to {}", kMaxBounces));
  }
  const std::string& type = integrator.type();
  if (type.empty() || type.ends_with("path")) {
    integrator.accept({"lightsampler"});
    integrator.report_unused(context, std::nullopt);
  } else if (type == "bdpt" || type == "mlt" || type == "sppm" || type == "randomwalk") {
    integrator.warn(context, " is replaced by path tracing, which tends to the same picture");
  } else {
    integrator.unsupported(context, Unsupported::kOutputs, " is replaced by path tracing");
  }
  return min(depth, kMaxBounces);
}

// Reads pbrt's screen window, whose shorter side is 2 unless the camera says otherwise. It may
// flip, shift and stretch the picture. Returns the length of the side that the shot's view spans.
double read_screen(Statement& camera, const Matrix3d& axes, double image_aspect,
                   CameraSettings& settings) {
  const double aspect = camera.number("frameaspectratio", image_aspect);
  if (!(aspect > 0)) camera.place().fail("\"frameaspectratio\" must be above zero");
  const double half_width = max(aspect, 1.0);
  const double half_height = half_width / aspect;
  const std::array usual = {-half_width, half_width, -half_height, half_height};
  std::span<const double> window = camera.numbers("screenwindow", 4);
  if (window.empty()) window = usual;

  const double height = window[3] - window[2];
  const double width = window[1] - window[0];
  if (width == 0 || height == 0) camera.place().fail("\"screenwindow\" is empty");
  if (height < 0) settings.up = -settings.up;
  if ((width < 0) != (height < 0)) settings.mirrored = !settings.mirrored;
  constexpr double kRounding = 1e-3;  // Exporters write a window with few digits.
  const double across = std::abs(width) * length(axes.x);
  const double up = std::abs(height) * length(axes.y);
  if (const double stretch = across / (up * image_aspect); std::abs(stretch - 1) > kRounding)
    settings.pixel_aspect = stretch;
  const bool spans_height = camera.type() == "orthographic";
  const double span = up * (spans_height ? 1 : min(image_aspect * settings.pixel_aspect, 1.0));
  settings.shift = {(window[0] + window[1]) / (2 * width) * across / span,
                    (window[2] + window[3]) / (2 * height) * up / span};
  return span;
}

void read_camera(Statement& statement, const Transform& to_world, Shot& shot,
                 const Context& context) {
  CameraSettings& camera = shot.camera;
  const Matrix3d& axes = to_world.linear;
  camera.position = to_world.translation;
  camera.look_at = camera.position + normalize(axes.z);
  camera.up = normalize(axes.y);
  camera.mirrored = !to_world.mirrors();  // pbrt looks along +z with +x on the right.
  camera.lens_radius = statement.number("lensradius", 0) * length(axes.y);
  camera.focus_distance = statement.number("focaldistance", 1e6) * length(axes.z);
  const double opens = statement.number("shutteropen", 0);
  camera.exposure *= std::abs(statement.number("shutterclose", 1) - opens);

  if (camera.lens_radius > 0 && std::abs(length(axes.x) / length(axes.y) - 1) > 0.01)
    statement.unsupported(context, Unsupported::kCamera,
                          ": its transform stretches its lens, which is made round");
  const auto skew = [](Vec3d a, Vec3d b) { return std::abs(dot(normalize(a), normalize(b))); };
  if (std::max({skew(axes.x, axes.y), skew(axes.y, axes.z), skew(axes.z, axes.x)}) > 0.01)
    statement.unsupported(context, Unsupported::kCamera,
                          ": its transform shears the picture, which is ignored");
  const std::string& type = statement.type();
  const double aspect = static_cast<double>(shot.width) / shot.height;
  const double span = read_screen(statement, axes, aspect, camera);
  if (type == "orthographic") {
    camera.orthographic_height = span;
  } else if (type == "perspective") {
    camera.fov = statement.number("fov", 90);
    camera.fov_axis = CameraSettings::FovAxis::kShorter;
    if (!(camera.fov > 0 && camera.fov < 180)) {
      statement.place().fail("\"fov\" is {}; it must be between 0 and 180", camera.fov);
    }
    const double zoom = span / (2 * length(axes.z));
    if (std::abs(zoom - 1) > 1e-5) {
      const double tangent = zoom * elementary::tan(radians(camera.fov / 2));
      camera.fov = 2 * elementary::atan2(tangent, 1.0) / radians(1.0);
    }
  } else if (type == "realistic" || type == "spherical") {
    camera.fov = type == "realistic" ? 30 : 120;
    return statement.unsupported(context, Unsupported::kCamera, " is replaced by a pinhole camera");
  } else {
    statement.place().fail("unknown camera \"{}\"", printable(type));
  }
  statement.report_unused(context, Unsupported::kCamera);
}

// A pbrt file states no axis. The up vector of its LookAt tells it, unless that leans with the view
// or the camera looks straight down y.
UpAxis up_axis_by_camera(const Shot& shot, Vec3d look_at_up) {
  constexpr double kCosineAlong = 0.9999;
  const Vec3d up = normalize_or(look_at_up, {});
  const Vec3d forward = normalize(shot.camera.look_at - shot.camera.position);
  if (up.y > kCosineAlong) return UpAxis::kY;
  if (up.z > kCosineAlong && forward.y > -kCosineAlong) return UpAxis::kZ;
  return guess_up_axis(shot).value_or(UpAxis::kY);
}

}  // namespace

ImportedShot RenderOptions::to_shot(const Context& context) {
  Shot shot;
  shot.seed = seed;
  shot.camera.mirrored = true;
  read_film(film, shot, context);
  read_sampler(sampler, shot, context);
  shot.filter = read_filter(filter, context);
  shot.bounces = read_bounces(integrator, context);
  const TransformKeys to_world = camera_to_world.over(times);
  if (has_motion || to_world.moves())
    shot.source_shutter = std::abs(times.shutter_close - times.shutter_open);
  if (camera) {
    read_camera(*camera, to_world.keys()[0], shot, context);
    shot.camera.motion = to_world.camera_motion(1);
    check_shot({.camera = shot.camera}, camera->place().text());
    shot.up_axis = up_axis_by_camera(shot, look_at_up);
  }
  return {shot, camera.has_value()};
}

}  // namespace ferry::pbrt
