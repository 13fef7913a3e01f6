#include "client/finishing/denoiser.h"

#include <tbb/task_arena.h>

#include "base/error.h"
#include "base/system/installation.h"
#include "base/system/shared_library.h"
#include "base/units.h"
#include "client/finishing/halos.h"
#include "client/finishing/layer_fit.h"
#include "render/image/layer_names.h"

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

// For the guides and the layers, the library's middle networks take half the time and are nearly as
// good.
constexpr int kBalancedQuality = 5;

struct Input {
  const char* role;  // "color", "albedo" or "normal".
  Rgb* pixels;
  uint32_t row_length;
};

struct FilterSettings {
  bool is_light = false;  // If not, its values are bounded.
  bool has_clean_guides = false;
  bool is_best = false;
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

// The library, the new layers, and a layer before and after with its two guides.
uint64_t bytes_beside_scratch(const PixelRect& window, const DenoisePlan& plan) {
  return kLibraryBytes + plan.outputs().size() * sizeof(float) * window.area() +
         4 * sizeof(Rgb) * (window.width() + 2 * kMargin) * (window.height() + 2 * kMargin);
}

// Whether all the pixels within `reach` of that one have its value.
bool is_flat_around(const std::vector<Rgb>& pixels, const PixelRect& window, size_t place,
                    uint32_t reach) {
  const auto x = static_cast<uint32_t>(place % window.width());
  const auto y = static_cast<uint32_t>(place / window.width());
  for (uint32_t v = y - min(y, reach); v < min(y + reach + 1, window.height()); ++v) {
    for (uint32_t u = x - min(x, reach); u < min(x + reach + 1, window.width()); ++u) {
      if (pixels[size_t{v} * window.width() + u].r != pixels[place].r) return false;
    }
  }
  return true;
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

  // The first input is denoised in place, and any others guide it.
  void run_filter(Handle device, const PixelRect& size, const std::vector<Input>& inputs,
                  uint64_t scratch, FilterSettings settings) const {
    const Owner filter(new_filter(device, "RT"), release_filter);
    check(device);
    const auto bind = [&](const char* role, const Input& input) {
      set_image(filter.get(), role, input.pixels, kThreeFloats, size.width(), size.height(), 0,
                sizeof(Rgb), input.row_length * sizeof(Rgb));
    };
    for (const Input& input : inputs) bind(input.role, input);
    bind("output", inputs.front());
    set_filter_bool(filter.get(), "hdr", settings.is_light);
    set_filter_bool(filter.get(), "cleanAux", settings.has_clean_guides);
    set_filter_int(filter.get(), "maxMemoryMB", static_cast<int>(scratch / kMegabyte));
    if (!settings.is_best) set_filter_int(filter.get(), "quality", kBalancedQuality);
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

uint64_t Denoiser::least_bytes(const PixelRect& window, const DenoisePlan& plan) {
  const auto tile_side = [](uint32_t side) { return min(side + 2 * kMargin, kLeastTileSide); };
  return bytes_beside_scratch(window, plan) +
         kScratchBytesAPixel * tile_side(window.width()) * tile_side(window.height());
}

// Denoises the layers of one image, which share their guides and their margin.
class Denoiser::Session {
 public:
  // The guides are noisy too, at edges and out of focus. Denoising them first takes a tenth off the
  // error.
  Session(const Library& library, const Image& image, const PixelRect& whole, bool is_draft,
          uint64_t scratch)
      : library_(library),
        device_(library.start_device()),
        image_(image),
        scratch_(scratch),
        has_clean_guides_(has_guides(image) && !is_draft) {
    const auto margin = [&](uint32_t PixelRect::*side) {
      return image.window.*side == whole.*side ? kMargin : 0;
    };
    const uint32_t left = margin(&PixelRect::x0);
    const uint32_t top = margin(&PixelRect::y0);
    own_ = {left, top, left + image.window.width(), top + image.window.height()};
    padded_ = {0, 0, own_.x1 + margin(&PixelRect::x1), own_.y1 + margin(&PixelRect::y1)};
    guided_ = is_draft ? padded_
                       : PixelRect{kMargin - left, kMargin - top,
                                   padded_.x1 + margin(&PixelRect::x1) - kMargin,
                                   padded_.y1 + margin(&PixelRect::y1) - kMargin};
    if (!has_guides(image)) return;
    albedo_ = read(color_channels("albedo"));
    normal_ = read(image.guiding_normals());
    if (is_draft) return;
    for (const Input& guide : guides_of(padded_))
      library_.run_filter(device_.get(), padded_, {guide}, scratch_, {});
  }

  std::vector<Rgb> light(const std::string& layer, bool is_best) {
    std::vector<Rgb> denoised = read(color_channels(layer));
    {
      const std::vector<Rgb> noisy = denoised;
      filter(guided_, within(guided_, "color", denoised), true, is_best);
      remove_halos(padded_, noisy, denoised, [&](const PixelRect& rect, std::vector<Rgb>& pixels) {
        filter(rect, {"color", pixels.data(), rect.width()}, true, false);
      });
    }
    return reframed(denoised, padded_, own_);
  }

  // What is plainly solid or empty stays exactly so, since a plate would show any error there.
  std::vector<float> alpha() {
    constexpr float kSmallError = 0.005f;
    std::vector<float> values = image_.channels.at("A");
    if (std::ranges::min(values) == std::ranges::max(values)) return values;
    const std::vector<Rgb> noisy = read({"A", "A", "A"});
    std::vector<Rgb> denoised = noisy;
    filter(guided_, within(guided_, "color", denoised), false, false);
    for (size_t i = 0; i < values.size(); ++i) {
      const size_t place =
          (own_.y0 + i / own_.width()) * padded_.width() + own_.x0 + i % own_.width();
      const Rgb grey = denoised[place];
      const float clean = clamp((grey.r + grey.g + grey.b) / 3, 0.0f, 1.0f);
      const uint32_t reach = std::abs(clean - values[i]) < kSmallError ? 1 : 3;
      const bool is_plain = values[i] == 0 || values[i] == 1;
      if (!is_plain || !is_flat_around(noisy, padded_, place, reach)) values[i] = clean;
    }
    return values;
  }

 private:
  std::vector<Rgb> read(const ChannelTriple& names) const {
    return reframed(image_.colors(names), own_, padded_);
  }

  Input within(const PixelRect& rect, const char* role, std::vector<Rgb>& pixels) const {
    return {role, &pixels[size_t{rect.y0} * padded_.width() + rect.x0], padded_.width()};
  }

  std::vector<Input> guides_of(const PixelRect& rect) {
    if (albedo_.empty()) return {};
    return {within(rect, "albedo", albedo_), within(rect, "normal", normal_)};
  }

  void filter(const PixelRect& rect, Input color, bool is_light, bool is_best) {
    std::vector<Input> inputs = guides_of(rect);
    inputs.insert(inputs.begin(), color);
    library_.run_filter(device_.get(), rect, inputs, scratch_,
                        {is_light, has_clean_guides_, is_best});
  }

  const Library& library_;
  const Library::Owner device_;
  const Image& image_;
  const uint64_t scratch_;
  const bool has_clean_guides_;
  PixelRect own_;  // The image's place within `padded_`.
  PixelRect padded_;
  PixelRect guided_;  // The guides are poor in the last pixels before a cut, which this leaves out.
  std::vector<Rgb> albedo_;
  std::vector<Rgb> normal_;
};

void Denoiser::denoise_part(Image& image, const PixelRect& whole, const DenoisePlan& plan,
                            uint64_t room) const {
  const uint64_t scratch =
      clamp(room - min(room, bytes_beside_scratch(image.window, plan)), kMegabyte, kMostScratch);
  Session session(*library_, image, whole, plan.is_draft, scratch);
  plan.add_outputs(image);
  image.set_colors(color_channels(kDenoisedLayer), session.light("", !plan.is_draft));
  if (plan.has_alpha) image.channels[kDenoisedAlpha] = session.alpha();
  for (const std::string& layer : plan.layers) {
    if (!is_black(image, layer))
      image.set_colors(color_channels(denoised_name_of(layer)), session.light(layer, false));
  }
  image.allocate();
  fit_layers_to_beauty(plan, image);
  image.round_halves(image.window);
}

}  // namespace ferry
