#include "cli/options/finishing_options.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/system/file.h"
#include "base/system/installation.h"
#include "base/system/notes.h"
#include "base/utf8.h"
#include "cli/options/options.h"
#include "client/finishing/denoiser.h"
#include "render/image/image_output.h"
#include "shading/shot/shot_fields.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr const char* kGroup = "Finishing";

std::string usual_ocio_config() {
  const char* const studios = std::getenv("OCIO");
  return studios != nullptr && *studios != '\0' ? studios : "ocio://studio-config-latest";
}

CLI::Option* add_name(CLI::App& command, const char* option, std::string& name,
                      const char* meaning) {
  return command.add_option(option, name, meaning)->type_name("NAME")->group(kGroup);
}

}  // namespace

void FinishingOptions::add_to(CLI::App& command) {
  command
      .add_flag("--denoise", denoise_,
                "Add the layer `denoised`, which a PNG then shows. The beauty stays exact")
      ->group(kGroup);
  const auto as_a_draft = [this] {
    denoise_ = true;
    denoising_.set_draft(true);
  };
  command
      .add_flag_callback("--denoise-draft", as_a_draft,
                         "Denoise in one pass: four times as fast, with a little more error")
      ->group(kGroup);
  const auto with_layers = [this](const std::vector<std::string>& layers) {
    denoise_ = true;
    for (const std::string& layer : layers) denoising_.add_layers(as_plain_text(layer));
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--denoise-layers", with_layers,
          "Also denoise these light groups and expressions, and alpha, such as 'light_*,alpha' or "
          "'*'. They still add up to the denoised beauty")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("LAYER,")
      ->group(kGroup);
  add_view_options_to(command);
  add_name(command, "--ocio-space", ocio_.space,
           "Convert an EXR's colours to this space of the config");
  const auto add_parts = [&](const char* option, bool has_parts, const char* meaning) {
    command
        .add_flag_callback(
            option, [this, has_parts] { has_parts_ = has_parts; }, meaning)
        ->group(kGroup);
  };
  add_parts("--exr-parts", true,
            "Give each layer a part of its own, so that a compositor reads only what it uses");
  add_parts("--no-exr-parts", false, "Write one part, whatever the shot says");
  const shot_fields::Names names = shot_fields::names_of(ExrCompression{});
  const auto compress = [this, names](const std::string& text) {
    const auto found = std::ranges::find(names, text);
    if (found == names.end()) throw BadInput("'{}' is not one of {}", text, fmt::join(names, ", "));
    compression_ = static_cast<ExrCompression>(found - names.begin());
  };
  add_parsed_option(command, "--exr-compression", compress,
                    fmt::format("One of {}. The last two are lossy", fmt::join(names, ", ")))
      ->type_name("NAME")
      ->group(kGroup);
}

std::vector<std::string> FinishingOptions::given() const {
  std::vector<std::string> names;
  for (const CLI::Option* option : command_->get_options()) {
    if (option->get_group() == kGroup && !option->empty()) names.push_back(option->get_name());
  }
  return names;
}

void FinishingOptions::add_view_options_to(CLI::App& command) {
  command_ = &command;
  add_name(command, "--ocio", ocio_.config,
           "An OpenColorIO config, whose default view a picture then has. The other --ocio options "
           "use $OCIO without it, or else the ACES studio config")
      ->type_name("FILE");
  add_name(command, "--ocio-display", ocio_.display,
           "Make a picture for this display of the config");
  add_name(command, "--ocio-view", ocio_.view, "Make a picture through this view of the config");
}

void FinishingOptions::request_layers(Shot& shot) const {
  if (denoise_) shot.aovs.albedo = shot.aovs.normal = true;
  shape(shot);
}

ExrSettings FinishingOptions::form_for(const pb::JobInfo& job) const {
  Shot shot = parse_recorded_shot(job.bare_shot(), fmt::format("the shot of job {}", job.job()));
  shape(shot);
  return shot.exr;
}

void FinishingOptions::shape(Shot& shot) const {
  const ExrSettings before = shot.exr;
  shot.exr.parts = has_parts_.value_or(shot.exr.parts);
  shot.exr.compression = compression_.value_or(shot.exr.compression);
  if (shot.exr != before || shot.exr.is_lossy()) check_layers(shot, "the shot");
  if (denoise_) DenoisePlan::of(shot, denoising_);
}

void note_origin(Shot& shot, const std::filesystem::path& scene, std::optional<double> frame,
                 std::optional<double> shutter) {
  std::error_code unknown;
  if (std::filesystem::is_regular_file(scene, unknown))
    shot.exr.source = as_plain_text(scene.filename().string());
  if (frame) shot.exr.frame = frame;
  if (shutter) shot.exr.shutter = shutter;
}

void FinishingOptions::check(const std::string& path, std::optional<ColorSpace> space) const {
  if (denoise_) Denoiser::installed();
  check_colors(path, space);
}

void FinishingOptions::check_colors(const std::string& path,
                                    std::optional<ColorSpace> space) const {
  if (const std::optional<OcioTransform> transform = transform_for(path)) transform->check(space);
}

void FinishingOptions::warn_unless_guided(const Image& image) const {
  if (!denoise_ || Denoiser::has_guides(image)) return;
  print_note(
      "warning: the job has no albedo and normal layers, so the denoiser will blur fine "
      "detail. Give --denoise to `ferry submit` too.\n");
}

uint64_t FinishingOptions::least_bytes(const Shot& shot) const {
  return denoise_ ? Denoiser::least_bytes(shot.window(), DenoisePlan::of(shot, denoising_)) : 0;
}

void FinishingOptions::write(Image& image, const Shot& shot, const std::string& path,
                             uint64_t room) const {
  if (denoise_ && !image.channels.contains(color_channels(kDenoisedLayer)[0])) {
    warn_unless_guided(image);
    Denoiser::installed().denoise(image, room, DenoisePlan::of(shot, denoising_));
  }
  const std::optional<OcioTransform> transform = transform_for(path);
  if (!transform) {
    write_image(image, path);
  } else if (is_exr_name(path)) {
    transform->convert(image, shot.aovs);
    write_image(image, path);
  } else {
    write_file_atomically(path, encode_png(image, transform->view(image)));
  }
}

std::optional<OcioTransform> FinishingOptions::transform_for(const std::string& path) const {
  const bool names_a_view = !ocio_.display.empty() || !ocio_.view.empty();
  if (is_exr_name(path)) {
    if (names_a_view)
      throw BadInput("--ocio-display and --ocio-view are for a PNG; an EXR takes --ocio-space");
    if (ocio_.space.empty()) return std::nullopt;
  } else {
    if (has_parts_ || compression_)
      throw BadInput("--exr-parts and --exr-compression are for an EXR, and {} is not one", path);
    if (!ocio_.space.empty())
      throw BadInput("--ocio-space is for an EXR; a PNG takes --ocio-display and --ocio-view");
    if (!names_a_view && ocio_.config.empty()) return std::nullopt;
  }
  OcioChoice choice = ocio_;
  if (choice.config.empty()) choice.config = usual_ocio_config();
  return OcioTransform(wheel_environment("colour") / "bin/python", std::move(choice));
}

}  // namespace ferry
