#include <half.h>
#include <tiffio.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/units.h"
#include "import/image/decoders.h"

// Only a file's first image is read. In a .tx file that is the finest MIP level, from which Ferry
// makes the others as it does for any image.
namespace ferry {
namespace {

constexpr uint32_t kMaxSamples = 16;
constexpr uint32_t kMaxSpareTileSide = 1024;
constexpr tmsize_t kMaxHeaderAllocation = 64 * kMegabyte;

// An open file. libtiff reports to this, and never to the terminal.
class Tiff {
 public:
  explicit Tiff(const ByteSource& file, uint64_t chunk_bytes = 0);
  Tiff(const Tiff&) = delete;
  Tiff& operator=(const Tiff&) = delete;

  TIFF* get() const { return tiff_.get(); }

  template <typename Value>
  Value field(uint32_t tag, Value absent = {}) const {
    TIFFGetField(get(), tag, &absent);
    return absent;
  }
  void require(bool is_true, std::string_view otherwise = {}) const {
    if (is_true) return;
    throw BadInput("{}: is not a TIFF image that Ferry can read: {}", file_.name(),
                   otherwise.empty() ? complaint_.data() : otherwise);
  }

 private:
  static Tiff& of(void* self) { return *static_cast<Tiff*>(self); }
  tmsize_t read(void* into, uint64_t size) noexcept;

  const ByteSource file_;
  uint64_t position_ = 0;
  std::array<char, 200> complaint_{};
  std::unique_ptr<TIFF, void (*)(TIFF*)> tiff_{nullptr, TIFFClose};
};

Tiff::Tiff(const ByteSource& file, uint64_t chunk_bytes) : file_(file.held_open()) {
  const std::unique_ptr<TIFFOpenOptions, void (*)(TIFFOpenOptions*)> options(TIFFOpenOptionsAlloc(),
                                                                             TIFFOpenOptionsFree);
  const auto note = [](TIFF*, void* self, const char*, const char* format, va_list arguments) {
    std::vsnprintf(of(self).complaint_.data(), of(self).complaint_.size(), format, arguments);
    return 1;
  };
  TIFFOpenOptionsSetErrorHandlerExtR(options.get(), note, this);
  TIFFOpenOptionsSetWarningHandlerExtR(options.get(), note, this);
  TIFFOpenOptionsSetMaxSingleMemAlloc(
      options.get(), kMaxHeaderAllocation + 2 * static_cast<tmsize_t>(chunk_bytes));
  const auto seek = [](void* self, toff_t offset, int from) -> toff_t {
    Tiff& tiff = of(self);
    const uint64_t base = from == SEEK_SET   ? 0
                          : from == SEEK_CUR ? tiff.position_
                                             : tiff.file_.size();
    return tiff.position_ = base + offset;
  };
  tiff_.reset(TIFFClientOpenExt(
      "it", "rm", this,
      [](void* self, void* into, tmsize_t size) { return of(self).read(into, size); },
      [](void*, void*, tmsize_t) -> tmsize_t { return -1; }, seek, [](void*) { return 0; },
      [](void* self) -> toff_t { return of(self).file_.size(); }, nullptr, nullptr, options.get()));
  require(tiff_ != nullptr);
}

tmsize_t Tiff::read(void* into, uint64_t size) noexcept {
  try {
    file_.read_at(position_, {static_cast<uint8_t*>(into), size});
  } catch (const Error&) {
    return 0;
  }
  position_ += size;
  return static_cast<tmsize_t>(size);
}

// The samples lie in chunks, which are tiles or strips; each has all channels, or only one.
struct Layout {
  explicit Layout(const Tiff& tiff);

  uint32_t planes() const { return is_planar ? samples : 1; }
  uint32_t columns() const { return divide_up(width, chunk_width); }
  uint64_t texel_bytes() const { return uint64_t{samples / planes()} * bits / 8; }
  uint64_t chunk_bytes() const { return texel_bytes() * chunk_width * chunk_height; }
  // Of a row of chunks.
  uint64_t band_bytes() const { return chunk_bytes() * columns() * planes(); }

  // From a band, as it is stored; integers count from 0 to 1.
  float sample(const Bytes& band, uint32_t x, uint32_t row, uint32_t channel) const;
  // With its colour no longer multiplied by alpha.
  Rgba texel(const Bytes& band, uint32_t x, uint32_t row) const;

  uint32_t width;
  uint32_t height;
  uint32_t chunk_width;
  uint32_t chunk_height;
  uint32_t samples;
  uint32_t colors;
  uint32_t bits;
  bool is_float;
  bool is_planar;
  bool is_premultiplied;
};

Layout::Layout(const Tiff& tiff)
    : width(tiff.field<uint32_t>(TIFFTAG_IMAGEWIDTH)),
      height(tiff.field<uint32_t>(TIFFTAG_IMAGELENGTH)),
      chunk_width(tiff.field(TIFFTAG_TILEWIDTH, width)),
      chunk_height(
          tiff.field(TIFFTAG_TILELENGTH, min(tiff.field(TIFFTAG_ROWSPERSTRIP, height), height))),
      samples(tiff.field<uint16_t>(TIFFTAG_SAMPLESPERPIXEL, 1)),
      bits(tiff.field<uint16_t>(TIFFTAG_BITSPERSAMPLE)),
      is_planar(tiff.field<uint16_t>(TIFFTAG_PLANARCONFIG) == PLANARCONFIG_SEPARATE) {
  const auto is = [&](uint32_t tag, std::initializer_list<uint16_t> values) {
    return std::ranges::count(values, tiff.field(tag, *values.begin())) > 0;
  };
  colors = is(TIFFTAG_PHOTOMETRIC, {PHOTOMETRIC_MINISBLACK}) ? 1 : 3;
  is_float = !is(TIFFTAG_SAMPLEFORMAT, {SAMPLEFORMAT_UINT});
  uint16_t extras = 0;
  const uint16_t* meanings = nullptr;
  TIFFGetField(tiff.get(), TIFFTAG_EXTRASAMPLES, &extras, &meanings);
  is_premultiplied = extras > 0 && meanings[0] == EXTRASAMPLE_ASSOCALPHA;

  tiff.require(is(TIFFTAG_PHOTOMETRIC, {PHOTOMETRIC_MINISBLACK, PHOTOMETRIC_RGB}) &&
                   samples >= colors && samples <= kMaxSamples,
               "it must be gray or RGB");
  tiff.require(is(TIFFTAG_SAMPLEFORMAT, {SAMPLEFORMAT_UINT, SAMPLEFORMAT_IEEEFP}) &&
                   (bits == 16 || bits == (is_float ? 32 : 8)),
               "its samples must be unsigned, of 8 or 16 bits, or half or float");
  tiff.require(
      is(TIFFTAG_COMPRESSION, {COMPRESSION_NONE, COMPRESSION_ADOBE_DEFLATE, COMPRESSION_DEFLATE,
                               COMPRESSION_LZW, COMPRESSION_PACKBITS}),
      "its compression must be zip, lzw, packbits or none");
  tiff.require(is(TIFFTAG_ORIENTATION, {ORIENTATION_TOPLEFT}), "it must start at the top left");
  tiff.require(tiff.field<uint32_t>(TIFFTAG_IMAGEDEPTH, 1) == 1 &&
                   tiff.field<uint32_t>(TIFFTAG_TILEDEPTH, 1) == 1,
               "it is a volume");
  tiff.require(min(chunk_width, chunk_height) > 0 && chunk_width <= max(width, kMaxSpareTileSide) &&
                   chunk_height <= max(height, kMaxSpareTileSide),
               "its tiles are empty, or far larger than it is");
}

float Layout::sample(const Bytes& band, uint32_t x, uint32_t row, uint32_t channel) const {
  const uint64_t chunk = (is_planar ? channel * columns() : 0) + x / chunk_width;
  const uint64_t texel = (chunk * chunk_height + row) * chunk_width + x % chunk_width;
  const uint8_t* at = &band[texel * texel_bytes() + (is_planar ? 0 : channel * bits / 8)];
  const auto load = [at]<typename T>(T value) {
    std::memcpy(&value, at, sizeof value);
    return value;
  };
  if (bits == 8) return static_cast<float>(*at) / UINT8_MAX;
  if (bits == 32) return load(float{});
  const uint16_t word = load(uint16_t{});
  return is_float ? imath_half_to_float(word) : static_cast<float>(word) / UINT16_MAX;
}

Rgba Layout::texel(const Bytes& band, uint32_t x, uint32_t row) const {
  Rgba value;
  for (uint32_t i = 0; i < 3; ++i)
    value.color[static_cast<int>(i)] = sample(band, x, row, i % colors);
  if (samples > colors) value.alpha = sample(band, x, row, colors);
  if (is_premultiplied && value.alpha > 0) value.color = value.color / value.alpha;
  return value;
}

// Whether the samples stand for light as they are, and not under the curve that their use implies.
// They keep the codes of an sRGB source even as floats, and then the Exif tags say so.
bool holds_linear_light(const ByteSource& file, const Layout& layout) {
  constexpr uint16_t kExifSrgb = 1;
  const Tiff tiff(file);
  const std::string space = converted_to(tiff.field<const char*>(TIFFTAG_SOFTWARE, ""));
  const auto says = [&](const char* word) { return space.find(word) != std::string::npos; };
  if (says("lin") || says("acescg") || says("aces2065")) return true;
  if (says("srgb") || !layout.is_float) return false;
  // A conversion leaves the Exif tags as they were, and one to raw leaves the samples too.
  if (!space.empty() && !says("raw")) return true;
  const auto exif = tiff.field<uint64_t>(TIFFTAG_EXIFIFD);
  return exif == 0 || TIFFReadEXIFDirectory(tiff.get(), exif) == 0 ||
         tiff.field<uint16_t>(EXIFTAG_COLORSPACE) != kExifSrgb;
}

void read_band(const Tiff& tiff, const Layout& layout, uint32_t top, Bytes& band) {
  const auto size = static_cast<tmsize_t>(layout.chunk_bytes());
  uint8_t* chunk = band.data();
  for (uint32_t plane = 0; plane < layout.planes(); ++plane) {
    for (uint32_t left = 0; left < layout.width; left += layout.chunk_width, chunk += size) {
      TIFF* file = tiff.get();
      const tmsize_t got =
          TIFFIsTiled(file) != 0
              ? TIFFReadEncodedTile(file, TIFFComputeTile(file, left, top, 0, plane), chunk, size)
              : TIFFReadEncodedStrip(file, TIFFComputeStrip(file, top, plane), chunk, size);
      tiff.require(got > 0);
    }
  }
}

ImageHeader probe(const ByteSource& file) {
  const Tiff tiff(file);
  const Layout layout(tiff);
  // Beside a band is one chunk as it is stored.
  ImageHeader header{layout.width, layout.height,
                     layout.band_bytes() + 2 * layout.chunk_bytes() + kMegabyte};
  header.has_byte_colors = layout.bits == 8 && layout.colors == 3;
  header.holds_light = holds_linear_light(file, layout);
  header.wraps = tiff.field<const char*>(TIFFTAG_PIXAR_WRAPMODES, "");
  // RenderMan's and OpenImageIO's tools write "LatLong Environment" or "CubeFace Environment".
  const std::string_view format = tiff.field<const char*>(TIFFTAG_PIXAR_TEXTUREFORMAT, "");
  if (format.ends_with("Environment") && !format.starts_with("LatLong")) header.sky_layout = format;
  header.space = space_converted_to(tiff.field<const char*>(TIFFTAG_SOFTWARE, ""));
  if (!header.space && layout.is_float && !header.holds_light)
    header.space = SourceSpace{.curve = kSrgbCurve};
  return header;
}

void decode(const ByteSource& file, TexelWriter& writer) {
  const ImageHeader header = probe(file);
  const Tiff tiff(file, header.memory);
  const Layout layout(tiff);
  if (layout.width != writer.width() || layout.height != writer.height())
    throw BadInput("{}: changed while it was read", file.name());

  Bytes band(layout.band_bytes());
  std::vector<Rgba> row(layout.width);
  std::vector<uint16_t> codes(row.size() * 4);
  for (uint32_t y = 0; y < layout.height; ++y) {
    if (y % layout.chunk_height == 0) read_band(tiff, layout, y, band);
    for (uint32_t x = 0; x < layout.width; ++x)
      row[x] = layout.texel(band, x, y % layout.chunk_height);
    if (header.holds_light) {
      writer.write_floats(y, row);
      continue;
    }
    for (size_t i = 0; i < codes.size(); ++i) {
      const float value = row[i / 4][static_cast<int>(i % 4)];
      codes[i] = value > 0 ? static_cast<uint16_t>(min(value, 1.0f) * UINT16_MAX + 0.5f) : 0;
    }
    writer.write_integers(y, codes);
  }
}

}  // namespace

const ImageDecoder kTiffDecoder{probe, decode};

}  // namespace ferry
