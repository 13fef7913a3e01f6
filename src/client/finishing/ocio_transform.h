#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "render/image/png.h"

namespace ferry {

// Names in an OpenColorIO config. An empty display or view is the config's default.
struct OcioChoice {
  std::string config;  // A file, or the ocio:// name of a config that is built into the library.
  std::string display;
  std::string view;
  std::string space;
};

// Transforms images by an OpenColorIO config. The library has only a C++ interface, and Debian's
// version refuses current configs. So each call starts the Python of the library's wheel, and
// shares the pixels with it in memory.
//
// Each method throws BadInput if the config or a name is wrong, and Failure if Python fails.
class OcioTransform {
 public:
  OcioTransform(std::filesystem::path python, OcioChoice choice)
      : python_(std::move(python)), choice_(std::move(choice)) {}

  // Also checks that the config knows the space that the image will be in, if that is given.
  void check(std::optional<ColorSpace> source) const;

  // The picture on the chosen display, through the chosen view.
  DisplaySignal view(const Image& image) const;
  // Converts every layer of colours to the chosen space, and leaves the data layers alone.
  void convert(Image& image, const Aovs& aovs) const;

 private:
  nlohmann::json run(std::optional<ColorSpace> source, std::span<Rgb> colors) const;

  std::filesystem::path python_;
  OcioChoice choice_;
};

}  // namespace ferry
