#include <cstdio>
// jpeglib.h needs FILE and size_t to be declared first.
#include <jpeglib.h>

#include "base/error.h"
#include "base/units.h"
#include "import/image/decoders.h"

// After jpeglib.h, whose settings it reads.
#include <jerror.h>

namespace ferry {
namespace {

constexpr uint64_t kBlockBytes = 16 * kKilobyte;
// Real files have about ten. Each is a pass over the whole image, however few its bytes.
constexpr int kMaxScans = 100;

// One pass of libjpeg over a file. Its errors, and its warnings that it is making texels up, are
// thrown as BadInput.
class JpegReader {
 public:
  explicit JpegReader(const ByteSource& file) : file_(file) {
    state_.err = jpeg_std_error(&errors_);
    errors_.error_exit = fail;
    errors_.emit_message = [](j_common_ptr common, int /*level*/) {
      const int code = common->err->msg_code;
      if (code == JWRN_HIT_MARKER || code == JWRN_HUFF_BAD_CODE || code == JWRN_MUST_RESYNC)
        fail(common);
    };
    state_.client_data = this;
    jpeg_create_decompress(&state_);
    state_.src = &source_;
    state_.progress = &progress_;
  }
  ~JpegReader() { jpeg_destroy_decompress(&state_); }
  JpegReader(const JpegReader&) = delete;
  JpegReader& operator=(const JpegReader&) = delete;

  ImageHeader read_header() {
    jpeg_read_header(&state_, TRUE);
    // Beside the samples, a file of several scans needs all its coefficients at once.
    const uint64_t bytes_per_texel = jpeg_has_multiple_scans(&state_) != FALSE ? 12 : 4;
    return {.width = state_.image_width,
            .height = state_.image_height,
            .memory = bytes_per_texel * state_.image_width * state_.image_height,
            .has_byte_colors = state_.num_components >= 3};
  }

  // Four to a texel.
  Bytes read_samples() {
    const bool is_ink = state_.out_color_space == JCS_CMYK;
    if (!is_ink) state_.out_color_space = JCS_EXT_RGBA;
    jpeg_start_decompress(&state_);
    const size_t row_bytes = size_t{4} * state_.output_width;
    Bytes samples(row_bytes * state_.output_height);
    while (state_.output_scanline < state_.output_height) {
      uint8_t* row = &samples[row_bytes * state_.output_scanline];
      jpeg_read_scanlines(&state_, &row, 1);
    }
    jpeg_finish_decompress(&state_);
    if (is_ink) ink_to_color(samples);
    return samples;
  }

 private:
  // Each sample is the share of light that its ink lets through.
  static void ink_to_color(Bytes& samples) {
    for (size_t i = 0; i < samples.size(); i += 4) {
      const int black = std::exchange(samples[i + 3], 255);
      for (size_t j = i; j < i + 3; ++j) samples[j] = (samples[j] * black + 127) / 255;
    }
  }

  static JpegReader& of(auto* state) { return *static_cast<JpegReader*>(state->client_data); }

  [[noreturn]] static void fail(j_common_ptr common) {
    std::array<char, JMSG_LENGTH_MAX> message{};
    common->err->format_message(common, message.data());
    throw BadInput("{}: is not a sound JPEG image: {}", of(common).file_.name(), message.data());
  }

  void refill() {
    if (position_ >= file_.size())
      throw BadInput("{}: is cut short at byte {}", file_.name(), file_.size());
    block_ = file_.read(position_, min(kBlockBytes, file_.size() - position_));
    position_ += block_.size();
    source_.next_input_byte = block_.data();
    source_.bytes_in_buffer = block_.size();
  }

  void skip(size_t count) {
    const size_t at_hand = min(count, source_.bytes_in_buffer);
    source_.next_input_byte += at_hand;
    source_.bytes_in_buffer -= at_hand;
    position_ += count - at_hand;
  }

  void check_scans() const {
    if (state_.input_scan_number > kMaxScans)
      throw BadInput("{}: has more than {} scans", file_.name(), kMaxScans);
  }

  const ByteSource& file_;
  uint64_t position_ = 0;
  Bytes block_;
  jpeg_decompress_struct state_{};
  jpeg_error_mgr errors_{};
  jpeg_progress_mgr progress_{[](j_common_ptr common) { of(common).check_scans(); }};
  jpeg_source_mgr source_{
      .init_source = [](j_decompress_ptr) {},
      .fill_input_buffer = [](j_decompress_ptr state) -> boolean {
        of(state).refill();
        return TRUE;
      },
      .skip_input_data = [](j_decompress_ptr state, long count) { of(state).skip(max(count, 0L)); },
      .resync_to_restart = jpeg_resync_to_restart,
      .term_source = [](j_decompress_ptr) {}};
};

ImageHeader probe(const ByteSource& file) { return JpegReader(file).read_header(); }

void decode(const ByteSource& file, TexelWriter& writer) {
  JpegReader reader(file);
  const ImageHeader header = reader.read_header();
  if (header.width != writer.width() || header.height != writer.height())
    throw BadInput("{}: changed while it was read", file.name());
  writer.write_integers(0, reader.read_samples());
}

}  // namespace

const ImageDecoder kJpegDecoder{probe, decode};

}  // namespace ferry
