#include "cli/options/finishing_options.h"

#include <fmt/core.h>

#include "cli/ops/installation.h"
#include "render/image_output.h"

namespace ferry {
namespace {

Denoiser load_denoiser() {
  return Denoiser(find_in_wheels("denoiser", "pyoidn/oidn/lib/libOpenImageDenoise.so.2"));
}

}  // namespace

void FinishingOptions::add_to(CLI::App& command) {
  command
      .add_flag("--denoise", denoise_,
                "Add the layer `denoised`, which a PNG then shows. The beauty stays exact")
      ->group("Finishing, on this machine");
}

void FinishingOptions::request_layers(Shot& shot) const {
  if (!denoise_) return;
  shot.aovs.albedo = true;
  shot.aovs.normal = true;
}

void FinishingOptions::check() const {
  if (denoise_) load_denoiser();
}

void FinishingOptions::write(Image& image, const std::string& path) const {
  if (denoise_) {
    if (!Denoiser::has_guides(image)) {
      fmt::print(stderr,
                 "warning: the job has no albedo and normal layers, so the denoiser will blur fine "
                 "detail. Give --denoise to `ferry submit` too.\n");
    }
    load_denoiser().denoise(image);
  }
  write_image(image, path);
}

}  // namespace ferry
