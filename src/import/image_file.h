#pragma once

#include "bake/source.h"
#include "import/byte_source.h"
#include "import/source_space.h"

// PNG, JPEG, TGA, Radiance HDR, EXR, PFM and TIFF, told apart by their content. Decoding gives the
// same bits on every CPU. An image that is missing, cut short, too large or not finite is a
// BadInput that names it.
namespace ferry {

inline constexpr uint32_t kMaxImageSide = 32768;
inline constexpr uint64_t kMaxImageTexels = uint64_t{1} << 29;

struct ImageUse {
  enum class Kind {
    kColor,     // kRgbe from floats or from 16 linear bits, or else kSrgb8 or kLinear8.
    kBytes,     // kSrgb8 or kLinear8 from any file, and so with its alpha.
    kScalar,    // kFloat: `channel`, at the file's full precision and with its sign.
    kCoverage,  // kLinear8, whose alpha is the file's; if that is all ones, the scalar above.
  };

  Kind kind = Kind::kColor;
  bool srgb = true;  // Whether integer colour is under the sRGB curve. Floats and alpha are not.
  int channel = kMean;
  bool srgb_alpha =
      false;  // Whether a scalar that is an integer alpha is under that curve after all.
  // Whether an EXR's colour is divided by its alpha. Its header does not say that the colour was
  // multiplied, as a TIFF's does, so only the image's use can tell.
  bool divides_by_alpha = false;

  static constexpr int kMean = -1;         // Of red, green and blue.
  static constexpr int kAlphaOrMean = -2;  // The alpha, unless that is all ones.
};

inline constexpr ImageUse kColorImage{ImageUse::Kind::kColor, true};

inline constexpr std::string_view kOpenExrCube = "OpenEXR cube";

struct ImageHeader {
  uint32_t width = 0;
  uint32_t height = 0;
  uint64_t memory = 0;           // About how much decoding needs at its peak, the result included.
  uint64_t blank_texels = 0;     // Those for which the file has no data.
  bool is_rgba = false;          // Whether it is a PNG or an EXR that stores colour and alpha.
  bool has_byte_colors = false;  // Whether it has red, green and blue, of eight bits each.
  bool holds_light = false;  // Whether its samples are decoded as they are, whatever `srgb` says.
  // The colour space that the file says it is in. If Ferry does not know that, it has only a name.
  std::optional<SourceSpace> space;
  std::string space_name;
  std::string wraps;  // As OpenImageIO notes them, such as "clamp,periodic".
  // How the file says that it covers the sphere, unless that is by latitude and longitude.
  std::string sky_layout;
};

// Reads no texels.
ImageHeader probe_image(const ByteSource& file);

// A gray image fills red, green and blue. Alpha is one where the file has none.
TexelImage decode_image(const ByteSource& file, ImageUse use);

// The colours of an image in the space that its header states, or else as `kColorImage` has them.
// Those of wider primaries than Rec. 709's are in `wide_format`. Throws BadInput if that space is
// not known.
TexelImage decode_picture(const ByteSource& file, TexelFormat wide_format = TexelFormat::kWideRgbe);

// Probes now, and decodes when loaded.
ImageSource image_source(AssetKey key, const ByteSource& file, ImageUse use);

}  // namespace ferry
