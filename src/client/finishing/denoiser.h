#pragma once

#include <filesystem>
#include <memory>

#include "protocol/denoise_plan.h"

namespace ferry {

// Intel's Open Image Denoise, which is loaded at run time, so that Ferry builds and renders without
// it. Its result is an estimate, and may differ between CPUs. It therefore goes into layers of its
// own, and no other channel is changed.
class Denoiser {
 public:
  static bool is_installed();
  // That of the wheel. Throws Failure, saying what to run, if it cannot be loaded.
  static Denoiser installed();

  // Whether the image has the albedo and the normals, by which the denoiser tells detail from
  // noise.
  static bool has_guides(const Image& image);

  // What it takes for such an image, with the new layers, if it works in its smallest tiles.
  static uint64_t least_bytes(const PixelRect& window, const DenoisePlan& plan);

  // Adds the plan's layers. It uses as many threads as the caller may, and takes no more than
  // `room`, or than `least_bytes`. Throws Failure.
  void denoise(Image& image, uint64_t room, const DenoisePlan& plan = {}) const {
    denoise_part(image, image.window, plan, room);
  }
  // The same, for an image that has only a part of the window `whole`. Its pixels are poor where it
  // was cut.
  void denoise_part(Image& image, const PixelRect& whole, const DenoisePlan& plan,
                    uint64_t room = UINT64_MAX) const;

 private:
  struct Library;
  class Session;

  explicit Denoiser(const std::filesystem::path& library);

  std::shared_ptr<const Library> library_;
};

}  // namespace ferry
