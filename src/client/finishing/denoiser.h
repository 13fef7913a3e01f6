#pragma once

#include <filesystem>
#include <memory>

#include "render/image/image.h"

namespace ferry {

// Intel's Open Image Denoise, which is loaded at run time, so that Ferry builds and renders without
// it. Its result is an estimate, and may differ between CPUs. It therefore goes into a layer of its
// own, and no other channel is changed.
class Denoiser {
 public:
  // `library` is libOpenImageDenoise, of version 2. Throws Failure if it cannot be loaded.
  explicit Denoiser(const std::filesystem::path& library);

  // Whether the image has the albedo and the normals, by which the denoiser tells detail from
  // noise.
  static bool has_guides(const Image& image);

  // Adds the layer `denoised`. It uses as many threads as the caller may. Throws Failure.
  void denoise(Image& image) const;

 private:
  struct Library;

  std::shared_ptr<const Library> library_;
};

}  // namespace ferry
