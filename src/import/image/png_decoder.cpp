#include <png.h>

#include "base/error.h"
#include "base/units.h"
#include "import/image/decoders.h"

namespace ferry {
namespace {

constexpr uint64_t kBlockBytes = 16 * kKilobyte;
constexpr uint64_t kLibpngBytes = 256 * kKilobyte;

// One pass of libpng over a file, which gives four samples a texel, of 8 or 16 bits. The samples
// are the file's own, whatever its gamma. Errors are thrown as BadInput.
class PngReader {
 public:
  explicit PngReader(const ByteSource& file) : file_(file) {
    png_ =
        png_create_read_struct(PNG_LIBPNG_VER_STRING, this, fail, [](png_structp, const char*) {});
    info_ = png_create_info_struct(png_);
    FERRY_ASSERT(info_ != nullptr);
    png_set_read_fn(png_, this, [](png_structp png, uint8_t* into, size_t count) {
      static_cast<PngReader*>(png_get_io_ptr(png))->read({into, count});
    });
    // This skips every chunk but those with the header, palette, transparency, curve and texels.
    png_set_keep_unknown_chunks(png_, PNG_HANDLE_CHUNK_NEVER, nullptr, -1);
    png_set_keep_unknown_chunks(png_, PNG_HANDLE_CHUNK_AS_DEFAULT,
                                reinterpret_cast<png_const_bytep>("gAMA\0sRGB"), 2);
  }
  ~PngReader() { png_destroy_read_struct(&png_, &info_, nullptr); }
  PngReader(const PngReader&) = delete;
  PngReader& operator=(const PngReader&) = delete;

  ImageHeader read_header() {
    png_read_info(png_, info_);
    ImageHeader header{png_get_image_width(png_, info_), png_get_image_height(png_, info_)};
    const uint64_t row_bytes = uint64_t{header.width} * (has_wide_samples() ? 8 : 4);
    // libpng keeps two rows of its own.
    header.memory = kLibpngBytes + (rows_held() + 2) * row_bytes;
    header.is_rgba = png_get_color_type(png_, info_) == PNG_COLOR_TYPE_RGB_ALPHA;
    header.has_byte_colors =
        !has_wide_samples() && (png_get_color_type(png_, info_) & PNG_COLOR_MASK_COLOR) != 0;
    // libpng gives an sRGB chunk as a gamma of 1 / 2.2, which is also how most writers say sRGB.
    if (double gamma = 0; png_get_gAMA(png_, info_, &gamma) != 0) {
      const bool is_srgb = std::abs(1 / gamma - 2.2) < 0.03;
      header.space = SourceSpace{.curve = is_srgb ? kSrgbCurve : TransferCurve{1 / gamma}};
    }
    return header;
  }

  bool has_wide_samples() const { return png_get_bit_depth(png_, info_) == 16; }

  template <typename Sample>
  void read_texels(TexelWriter& writer) {
    png_set_expand(png_);
    png_set_gray_to_rgb(png_);
    png_set_add_alpha(png_, std::numeric_limits<Sample>::max(), PNG_FILLER_AFTER);
    png_set_swap(png_);
    const int passes = png_set_interlace_handling(png_);
    png_read_update_info(png_, info_);
    const size_t row_samples = size_t{4} * writer.width();
    FERRY_ASSERT(png_get_rowbytes(png_, info_) == row_samples * sizeof(Sample));

    std::vector<Sample> samples(row_samples * rows_held());
    for (int pass = 1; pass <= passes; ++pass) {
      for (uint32_t y = 0; y < writer.height(); ++y) {
        const auto row = std::span(samples).subspan(y % rows_held() * row_samples, row_samples);
        png_read_row(png_, reinterpret_cast<uint8_t*>(row.data()), nullptr);
        if (pass == passes) writer.write_integers(y, std::span<const Sample>(row));
      }
    }
    png_read_end(png_, nullptr);
  }

 private:
  // Each pass over an interlaced image adds to rows all over it.
  uint32_t rows_held() const {
    const bool is_interlaced = png_get_interlace_type(png_, info_) != PNG_INTERLACE_NONE;
    return is_interlaced ? png_get_image_height(png_, info_) : 1;
  }

  [[noreturn]] static void fail(png_structp png, const char* message) {
    const auto& reader = *static_cast<PngReader*>(png_get_error_ptr(png));
    throw BadInput("{}: is not a sound PNG image: {}", reader.file_.name(), message);
  }

  void read(std::span<uint8_t> into) {
    if (into.size() > file_.size() - position_)
      throw BadInput("{}: is cut short at byte {}", file_.name(), file_.size());
    if (position_ + into.size() > block_start_ + block_.size()) {
      block_start_ = position_;
      const uint64_t wanted = max<uint64_t>(into.size(), kBlockBytes);
      block_ = file_.read(position_, min(wanted, file_.size() - position_));
    }
    std::copy_n(block_.data() + (position_ - block_start_), into.size(), into.data());
    position_ += into.size();
  }

  const ByteSource& file_;
  uint64_t position_ = 0;
  uint64_t block_start_ = 0;
  Bytes block_;
  png_structp png_ = nullptr;
  png_infop info_ = nullptr;
};

ImageHeader probe(const ByteSource& file) { return PngReader(file).read_header(); }

void decode(const ByteSource& file, TexelWriter& writer) {
  PngReader reader(file);
  const ImageHeader header = reader.read_header();
  if (header.width != writer.width() || header.height != writer.height())
    throw BadInput("{}: changed while it was read", file.name());
  if (reader.has_wide_samples()) {
    reader.read_texels<uint16_t>(writer);
  } else {
    reader.read_texels<uint8_t>(writer);
  }
}

}  // namespace

const ImageDecoder kPngDecoder{probe, decode};

}  // namespace ferry
