#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "client/finishing/ocio_transform.h"

namespace ferry {

// What this machine does to an image between the render and the file: --denoise, and the options of
// OpenColorIO. The farm knows nothing of them, and their results are outside the promise of equal
// bits.
class FinishingOptions {
 public:
  // This must outlive the parse.
  void add_to(CLI::App& command);
  // Only those options that choose a view, for a command that shows pictures and writes none.
  void add_view_options_to(CLI::App& command);
  // Nothing if no view was asked for.
  std::optional<OcioTransform> view() const { return transform_for("picture.png"); }

  // Adds the layers that the finishing needs to those that the shot asks for.
  void request_layers(Shot& shot) const;
  // Throws now what would otherwise be found only after the render.
  void check(const std::string& path, std::optional<ColorSpace> space = {}) const;
  // If not, an EXR file can be written a tile at a time.
  bool needs_whole_image() const { return denoise_ || !ocio_.space.empty(); }

  // Finishes the image in place, and writes it as `write_image` does.
  void write(Image& image, const std::string& path) const;

 private:
  // Nothing if no transform was asked for.
  std::optional<OcioTransform> transform_for(const std::string& path) const;

  bool denoise_ = false;
  OcioChoice ocio_;
};

}  // namespace ferry
