#include <sstream>

#include "base/error.h"
#include "import/image/decoders.h"

namespace ferry {
namespace {

constexpr uint64_t kMaxHeaderBytes = 256;

struct PfmLayout {
  uint32_t width = 0;
  uint32_t height = 0;
  uint32_t channels = 0;
  float scale = 0;  // Negative if the samples are little-endian.
  uint64_t first_sample = 0;
};

PfmLayout read_layout(const ByteSource& file) {
  const Bytes start = file.read(0, min(file.size(), kMaxHeaderBytes));
  std::istringstream text{std::string(text_of(start))};
  std::string magic;
  PfmLayout layout;
  text >> magic >> layout.width >> layout.height >> layout.scale;
  if (text.get() == '\r' && text.peek() == '\n') text.get();
  if (!text || magic.size() != 2 || layout.scale == 0) {
    throw BadInput("{}: the PFM header is malformed or cut short", file.name());
  }
  layout.channels = magic == "PF" ? 3 : 1;
  layout.first_sample = text.tellg();
  const uint64_t texels = (file.size() - layout.first_sample) / sizeof(float) / layout.channels;
  if (texels < uint64_t{layout.width} * layout.height) {
    throw BadInput("{}: is cut short: it holds {} of {} x {} texels", file.name(), texels,
                   layout.width, layout.height);
  }
  return layout;
}

ImageHeader probe(const ByteSource& file) {
  const PfmLayout layout = read_layout(file);
  return {.width = layout.width,
          .height = layout.height,
          .memory = 2 * sizeof(Rgba) * layout.width,
          .holds_light = true};
}

void decode(const ByteSource& file, TexelWriter& writer) {
  const PfmLayout layout = read_layout(file);
  std::vector<uint32_t> words(size_t{layout.width} * layout.channels);
  const std::span bytes(reinterpret_cast<uint8_t*>(words.data()), words.size() * sizeof(uint32_t));
  std::vector<Rgba> values(layout.width);
  for (uint32_t row = 0; row < layout.height; ++row) {
    file.read_at(layout.first_sample + row * bytes.size(), bytes);
    for (uint32_t x = 0; x < layout.width; ++x) {
      for (int channel = 0; channel < 3; ++channel) {
        const uint32_t word = words[x * layout.channels + channel % layout.channels];
        const uint32_t bits = layout.scale < 0 ? word : __builtin_bswap32(word);
        values[x].color[channel] = std::bit_cast<float>(bits) * std::abs(layout.scale);
      }
    }
    writer.write_floats(layout.height - 1 - row, values);
  }
}

}  // namespace

const ImageDecoder kPfmDecoder{probe, decode};

}  // namespace ferry
