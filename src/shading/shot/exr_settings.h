#pragma once

#include <optional>
#include <string>

namespace ferry {

enum class ExrCompression { kFastest, kNone, kRle, kZips, kZip, kPiz, kDwaa, kDwab };

// The form of a shot's EXR file, and what its header says of the frame. No pixel depends on them.
struct ExrSettings {
  // With parts and `kZips`, a compositor reads the beauty of 62 channels about twenty times as
  // fast. They are off because the client must then compress the whole image after the last ray.
  // Choose them for a frame that will be composited. See journal/exr-output.md.
  bool parts = false;
  ExrCompression compression = ExrCompression::kFastest;
  std::optional<double> frame;
  std::optional<double> rate;     // Frames a second.
  std::optional<double> shutter;  // In frames. An animated source's own shutter takes its place.
  std::optional<std::string> source;  // The name of the file that the scene was read from.

  bool is_lossy() const { return compression >= ExrCompression::kDwaa; }
  bool has_usual_form() const { return !parts && compression == ExrCompression::kFastest; }

  friend bool operator==(const ExrSettings&, const ExrSettings&) = default;
};

}  // namespace ferry
