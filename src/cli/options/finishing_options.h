#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "client/finishing/ocio_transform.h"
#include "protocol/api_info.pb.h"
#include "protocol/denoise.pb.h"

namespace ferry {

// What is done to an image between the render and the file: --denoise, the options of
// OpenColorIO, and the form of an EXR. The first two are outside the promise of equal bits.
class FinishingOptions {
 public:
  // This must outlive the parse.
  void add_to(CLI::App& command);
  // Only those options that choose a view, for a command that shows pictures and writes none.
  void add_view_options_to(CLI::App& command);
  // The names of those of its options that the command line has.
  std::vector<std::string> given() const;
  // Nothing if no view was asked for.
  std::optional<OcioTransform> view() const { return transform_for("picture.png"); }

  // Adds the layers that the finishing needs to those that the shot asks for, and gives it the form
  // of its file. Throws BadInput if the shot's image cannot be finished as asked.
  void request_layers(Shot& shot) const;
  // The form of the file of a job that has this shot already. Throws as that does.
  ExrSettings form_for(const pb::JobInfo& job) const;
  // Throws now what would otherwise be found only after the render.
  void check(const std::string& path, std::optional<ColorSpace> space = {}) const;
  // The same, but for the denoiser, which a farm's workers may have instead.
  void check_colors(const std::string& path, std::optional<ColorSpace> space = {}) const;
  bool denoises() const { return denoise_; }
  const pb::Denoising& denoising() const { return denoising_; }
  bool converts() const { return !ocio_.space.empty(); }
  void warn_unless_guided(const Image& image) const;

  // Finishes the image in place, and writes it as `write_image` does. It may have been denoised
  // already. The denoiser keeps within `room`, if that is `least_bytes` or more.
  void write(Image& image, const Shot& shot, const std::string& path,
             uint64_t room = UINT64_MAX) const;
  uint64_t least_bytes(const Shot& shot) const;

 private:
  void shape(Shot& shot) const;
  // Nothing if no transform was asked for.
  std::optional<OcioTransform> transform_for(const std::string& path) const;

  const CLI::App* command_ = nullptr;
  // With this, 16 samples had less error than 128 without in four views of six: 44 against 206 in
  // the kitchen, but 41 against 14 in `aerial`. It is off because it blurs fine detail, is not
  // exact, and needs an optional wheel. Turn it on for drafts, most of all indoors and at night.
  // See journal/fireflies.md.
  bool denoise_ = false;
  // A draft takes a quarter of the time. It is off because it leaves 2 to 22% more error. Ask for
  // it while lights are still being placed (journal/denoising-on-the-farm.md). Each further layer
  // takes a third more time, so name those that will be graded (journal/denoised-layers.md).
  pb::Denoising denoising_;
  // These show or convert an image as a studio's config does. They
  // are off, even if OCIO is set, so that a plain PNG needs no optional wheel. Give them to judge a
  // frame through a show's view, or to deliver it in another space. See journal/colour-spaces.md.
  OcioChoice ocio_;
  std::optional<bool> has_parts_;  // These two take the place of the shot's.
  std::optional<ExrCompression> compression_;
};

// Has the header say which frame of which file the shot shows. `scene` is as the user named it.
void note_origin(Shot& shot, const std::filesystem::path& scene, std::optional<double> frame,
                 std::optional<double> shutter);

}  // namespace ferry
