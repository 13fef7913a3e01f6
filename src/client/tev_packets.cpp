#include "client/tev_packets.h"

#include <array>
#include <cstring>
#include <vector>

namespace ferry::tev {
namespace {

enum class Type : uint8_t { kCreateImage = 4, kUpdateImageV3 = 6 };

class Packet {
 public:
  Packet(Type type, bool takes_focus, const std::string& image) : bytes_(sizeof(uint32_t)) {
    add(type);
    add(takes_focus);
    add_text(image);
  }

  template <PlainData T>
  void add(const T& value) {
    add_bytes(bytes_of(std::span(&value, 1)));
  }
  void add_bytes(ByteView bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void add_channel_names(const Image& image) {
    add(static_cast<uint32_t>(image.channels.size()));
    for (const auto& [name, values] : image.channels) add_text(name);
  }

  Bytes finish() && {
    const auto size = static_cast<uint32_t>(bytes_.size());
    std::memcpy(bytes_.data(), &size, sizeof size);
    return std::move(bytes_);
  }

 private:
  void add_text(const std::string& text) {
    add_bytes(bytes_of(text));
    add('\0');
  }

  Bytes bytes_;
};

}  // namespace

Bytes create_image(const std::string& name, const Image& image) {
  Packet packet(Type::kCreateImage, true, name);
  packet.add(std::array{image.width + 2 * image.overscan[0], image.height + 2 * image.overscan[1]});
  packet.add_channel_names(image);
  return std::move(packet).finish();
}

Bytes update_image(const std::string& name, const Image& image, const PixelRect& rect) {
  Packet packet(Type::kUpdateImageV3, false, name);
  packet.add_channel_names(image);
  packet.add(std::array{rect.x0, rect.y0, rect.width(), rect.height()});
  // Where each channel starts among the floats, and then the step between its pixels. Channels are
  // interleaved, as tev's own client sends them.
  const uint64_t count = image.channels.size();
  for (uint64_t i = 0; i < count; ++i) packet.add(i);
  for (uint64_t i = 0; i < count; ++i) packet.add(count);
  std::vector<float> pixels;
  pixels.reserve(count * rect.area());
  for (uint32_t y = rect.y0; y < rect.y1; ++y) {
    for (uint32_t x = rect.x0; x < rect.x1; ++x) {
      const size_t place = image.place_of(x, y);
      for (const auto& [channel, values] : image.channels) pixels.push_back(values[place]);
    }
  }
  packet.add_bytes(bytes_of(pixels));
  return std::move(packet).finish();
}

}  // namespace ferry::tev
