#include "client/finishing/denoiser.h"

#include <tbb/task_arena.h>

#include "base/error.h"
#include "base/system/installation.h"
#include "base/system/shared_library.h"
#include "base/units.h"

namespace ferry {
namespace {

// The wheel has no headers. These are the values and signatures of the library's C interface.
using Handle = void*;
constexpr int kCpuDevice = 1;
constexpr int kThreeFloats = 3;

// The library works in overlapping tiles to stay within this.
constexpr uint64_t kMostScratch = kGigabyte;
// These three were measured.
constexpr uint32_t kLeastTileSide = 768;
constexpr uint64_t kScratchBytesAPixel = 688;
constexpr uint64_t kLibraryBytes = 30 * kMegabyte;

// The library takes what lies outside an image for black, which spoils the pixels at its edges. So
// an image gets a margin of this many pixels.
constexpr uint32_t kMargin = 16;

constexpr std::string_view kColor = "color";
// For the guides, the library's smaller networks take half the time and are as good.
constexpr int kBalancedQuality = 5;

struct Input {
  const char* role;  // "color", "albedo" or "normal".
  std::vector<Rgb>* pixels;
};

// A place in [first, end), which is mirrored again and again about its first and its last.
uint32_t mirrored(uint32_t place, uint32_t first, uint32_t end) {
  const uint32_t period = max(2 * (end - first - 1), 1U);
  const uint32_t phase = (max(place, first) - min(place, first)) % period;
  return first + min(phase, period - phase);
}

// The pixels of another window. Where that reaches beyond the first, it is a mirror image. To
// repeat the edges would draw their noise out into streaks, and the library would then take all the
// image's noise for detail.
std::vector<Rgb> reframed(const std::vector<Rgb>& pixels, const PixelRect& from,
                          const PixelRect& to) {
  std::vector<Rgb> result;
  result.reserve(to.area());
  for (uint32_t y = to.y0; y < to.y1; ++y) {
    const size_t row = size_t{mirrored(y, from.y0, from.y1) - from.y0} * from.width();
    for (uint32_t x = to.x0; x < to.x1; ++x)
      result.push_back(pixels[row + mirrored(x, from.x0, from.x1) - from.x0]);
  }
  return result;
}

// The library, the colour and its two guides, and the new layer and its copy.
uint64_t bytes_beside_scratch(const PixelRect& window) {
  return kLibraryBytes + 2 * sizeof(Rgb) * window.area() +
         3 * sizeof(Rgb) * (window.width() + 2 * kMargin) * (window.height() + 2 * kMargin);
}

template <typename Signature>
using Function = SharedLibrary::Function<Signature>;

}  // namespace

struct Denoiser::Library {
  using Owner = std::unique_ptr<void, Function<void(Handle)>>;

  void check(Handle device) const {
    const char* message = nullptr;
    if (get_error(device, &message) == 0) return;
    throw Failure("the denoiser failed: {}", message != nullptr ? message : "it gave no reason");
  }

  Owner start_device() const {
    Owner device(new_device(kCpuDevice), release_device);
    if (!device) check(nullptr);
    set_device_int(device.get(), "numThreads", tbb::this_task_arena::max_concurrency());
    set_device_bool(device.get(), "setAffinity", false);
    commit_device(device.get());
    check(device.get());
    return device;
  }

  // The first input is denoised in place. Any others guide it, and unless it is a draft they must
  // have no noise themselves.
  // Each has rows of `width` pixels, of which only `window` counts.
  void run_filter(Handle device, uint32_t width, const PixelRect& window,
                  const std::vector<Input>& inputs, uint64_t scratch, bool is_draft) const {
    const Owner filter(new_filter(device, "RT"), release_filter);
    check(device);
    const auto bind = [&](const char* role, std::vector<Rgb>& pixels) {
      set_image(filter.get(), role, &pixels[size_t{window.y0} * width + window.x0], kThreeFloats,
                window.width(), window.height(), 0, sizeof(Rgb), width * sizeof(Rgb));
    };
    for (const Input& input : inputs) bind(input.role, *input.pixels);
    bind("output", *inputs.front().pixels);
    set_filter_bool(filter.get(), "hdr", inputs.front().role == kColor);
    set_filter_bool(filter.get(), "cleanAux", inputs.size() > 1 && !is_draft);
    set_filter_int(filter.get(), "maxMemoryMB", static_cast<int>(scratch / kMegabyte));
    if (inputs.front().role != kColor || is_draft)
      set_filter_int(filter.get(), "quality", kBalancedQuality);
    commit_filter(filter.get());
    execute_filter(filter.get());
    check(device);
  }

  SharedLibrary code;
  Function<Handle(int)> new_device{code, "oidnNewDevice"};
  Function<void(Handle, const char*, int)> set_device_int{code, "oidnSetDeviceInt"};
  Function<void(Handle, const char*, bool)> set_device_bool{code, "oidnSetDeviceBool"};
  Function<void(Handle)> commit_device{code, "oidnCommitDevice"};
  Function<int(Handle, const char**)> get_error{code, "oidnGetDeviceError"};
  Function<void(Handle)> release_device{code, "oidnReleaseDevice"};
  Function<Handle(Handle, const char*)> new_filter{code, "oidnNewFilter"};
  Function<void(Handle, const char*, void*, int, size_t, size_t, size_t, size_t, size_t)> set_image{
      code, "oidnSetSharedFilterImage"};
  Function<void(Handle, const char*, int)> set_filter_int{code, "oidnSetFilterInt"};
  Function<void(Handle, const char*, bool)> set_filter_bool{code, "oidnSetFilterBool"};
  Function<void(Handle)> commit_filter{code, "oidnCommitFilter"};
  Function<void(Handle)> execute_filter{code, "oidnExecuteFilter"};
  Function<void(Handle)> release_filter{code, "oidnReleaseFilter"};
};

Denoiser::Denoiser(const std::filesystem::path& library)
    : library_(std::make_shared<Library>(Library{{library.c_str(), "the denoiser"}})) {}

bool Denoiser::is_installed() try {
  return !wheel_environment("denoiser").empty();
} catch (const Failure&) {
  return false;
}

Denoiser Denoiser::installed() {
  return Denoiser(wheel_packages("denoiser") / "pyoidn/oidn/lib/libOpenImageDenoise.so.2");
}

bool Denoiser::has_guides(const Image& image) {
  return image.channels.contains("albedo.R") && image.channels.contains(image.guiding_normals()[0]);
}

uint64_t Denoiser::least_bytes(const PixelRect& window) {
  const auto tile_side = [](uint32_t side) { return min(side + 2 * kMargin, kLeastTileSide); };
  return bytes_beside_scratch(window) +
         kScratchBytesAPixel * tile_side(window.width()) * tile_side(window.height());
}

// The guides are noisy too, at edges and out of focus. Denoising them first takes a tenth off the
// error.
void Denoiser::denoise_part(Image& image, const PixelRect& whole, const DenoisePlan& plan,
                            uint64_t room) const {
  const uint64_t scratch =
      clamp(room - min(room, bytes_beside_scratch(image.window)), kMegabyte, kMostScratch);
  const Library::Owner device = library_->start_device();
  const auto margin = [&](uint32_t PixelRect::*side) {
    return image.window.*side == whole.*side ? kMargin : 0;
  };
  const uint32_t left = margin(&PixelRect::x0);
  const uint32_t top = margin(&PixelRect::y0);
  const PixelRect own{left, top, left + image.window.width(), top + image.window.height()};
  const PixelRect padded{0, 0, own.x1 + margin(&PixelRect::x1), own.y1 + margin(&PixelRect::y1)};
  // The guides are poor in the last pixels before a cut, so the colour leaves those out.
  const PixelRect guided{kMargin - left, kMargin - top,
                         padded.x1 + margin(&PixelRect::x1) - kMargin,
                         padded.y1 + margin(&PixelRect::y1) - kMargin};
  const auto read = [&](const ChannelTriple& names) {
    return reframed(image.colors(names), own, padded);
  };
  std::vector<Rgb> color = read(color_channels(""));
  std::vector<Rgb> albedo;
  std::vector<Rgb> normal;
  std::vector<Input> inputs = {{"color", &color}};
  if (has_guides(image)) {
    albedo = read(color_channels("albedo"));
    normal = read(image.guiding_normals());
    for (const Input& guide : {Input{"albedo", &albedo}, Input{"normal", &normal}}) {
      if (!plan.is_draft)
        library_->run_filter(device.get(), padded.width(), padded, {guide}, scratch, false);
      inputs.push_back(guide);
    }
  }
  library_->run_filter(device.get(), padded.width(), plan.is_draft ? padded : guided, inputs,
                       scratch, plan.is_draft);

  plan.add_outputs(image);
  image.set_colors(color_channels(kDenoisedLayer), reframed(color, padded, own));
  image.round_halves(image.window);
}

}  // namespace ferry
