#include "render/image/exr_tiles.h"

#include <libdeflate.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/error.h"
#include "base/units.h"
#include "render/image/exr.h"
#include "render/image/half_float.h"

namespace ferry {
namespace {

// The low bits of a noisy float are random, so higher levels gain next to nothing.
constexpr int kDeflateLevel = 1;
constexpr uint64_t kWritebackBytes = 2 * kMegabyte;
constexpr uint8_t kPredictorBias = 128;

struct TileHead {
  uint32_t column;
  uint32_t row;
  uint32_t level_x = 0;
  uint32_t level_y = 0;
  uint32_t bytes;
};

// The format's filter before deflate: the bytes at even places, then those at odd places, and each
// replaced by its difference from the one before.
Bytes filtered(ByteView raw) {
  const size_t half = raw.size() / 2;
  Bytes split(raw.size());
  for (size_t i = 0; i < half; ++i) {
    split[i] = raw[2 * i];
    split[half + i] = raw[2 * i + 1];
  }
  Bytes differences(split);
  for (size_t i = 1; i < split.size(); ++i)
    differences[i] = static_cast<uint8_t>(split[i] - split[i - 1] + kPredictorBias);
  return differences;
}

Bytes unfiltered(Bytes split) {
  for (size_t i = 1; i < split.size(); ++i)
    split[i] = static_cast<uint8_t>(split[i] + split[i - 1] - kPredictorBias);
  const size_t half = split.size() / 2;
  Bytes raw(split.size());
  for (size_t i = 0; i < half; ++i) {
    raw[2 * i] = split[i];
    raw[2 * i + 1] = split[half + i];
  }
  return raw;
}

template <typename Coder>
std::unique_ptr<Coder, void (*)(Coder*)> owning(Coder* coder, void (*release)(Coder*)) {
  if (coder == nullptr) throw std::bad_alloc();
  return {coder, release};
}

Bytes inflated(ByteView data, size_t size) {
  const auto inflater = owning(libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  Bytes bytes(size);
  if (libdeflate_zlib_decompress(inflater.get(), data.data(), data.size(), bytes.data(), size,
                                 nullptr) != LIBDEFLATE_SUCCESS) {
    throw BadInput("a compressed tile is damaged, or is not of the image's shape");
  }
  return bytes;
}

size_t pixel_bytes(const Image& image) {
  return image.channels.size() * sizeof(float) - image.half_channels.size() * sizeof(uint16_t);
}

// Each of these two returns the end of the bytes that it used.
uint8_t* write_row(std::span<const float> row, bool as_halves, uint8_t* out) {
  if (!as_halves) return std::ranges::copy(bytes_of(row), out).out;
  for (const float value : row) {
    const uint16_t half = half_bits(value);
    std::memcpy(out, &half, sizeof(half));
    out += sizeof(half);
  }
  return out;
}

const uint8_t* read_row(const uint8_t* in, bool as_halves, std::span<float> row) {
  if (!as_halves) {
    std::memcpy(row.data(), in, row.size_bytes());
    return in + row.size_bytes();
  }
  for (float& value : row) {
    uint16_t half = 0;
    std::memcpy(&half, in, sizeof(half));
    in += sizeof(half);
    value = float_of_half(half);
  }
  return in;
}

}  // namespace

// The values go row by row, and within a row channel by channel. A tile that deflate cannot shrink
// is stored as it is, which a reader tells from its size.
Bytes compress_exr_tile(const Image& tile) {
  const size_t width = tile.window.width();
  Bytes raw(tile.window.area() * pixel_bytes(tile));
  uint8_t* next = raw.data();
  for (size_t row = 0; row < tile.window.height(); ++row) {
    for (const auto& [name, values] : tile.channels) {
      next = write_row(std::span(values).subspan(row * width, width),
                       tile.half_channels.contains(name), next);
    }
  }
  const auto deflater =
      owning(libdeflate_alloc_compressor(kDeflateLevel), libdeflate_free_compressor);
  const Bytes input = filtered(raw);
  Bytes data(raw.size() - 1);
  data.resize(libdeflate_zlib_compress(deflater.get(), input.data(), input.size(), data.data(),
                                       data.size()));
  return data.empty() ? raw : data;
}

void decompress_exr_tile(ByteView data, const PixelRect& rect, Image& image) {
  const size_t size = rect.area() * pixel_bytes(image);
  const Bytes raw =
      data.size() == size ? Bytes(data.begin(), data.end()) : unfiltered(inflated(data, size));
  const uint8_t* next = raw.data();
  for (uint32_t y = rect.y0; y < rect.y1; ++y) {
    for (auto& [name, values] : image.channels) {
      next = read_row(next, image.half_channels.contains(name),
                      std::span(values).subspan(image.place_of(rect.x0, y), rect.width()));
    }
  }
}

TiledExrWriter::TiledExrWriter(const std::filesystem::path& path, const Image& header,
                               uint32_t tile_side)
    : grid_(header.window, tile_side),
      file_(path, AtomicFile::Drafting::kNameless),
      offsets_(grid_.count()) {
  const Bytes head = encode_tiled_exr_header(header, tile_side);
  file_.draft().write_at(0, head);
  table_offset_ = head.size();
  end_ = table_offset_ + bytes_of(offsets_).size();
}

void TiledExrWriter::add(uint32_t tile, ByteView data) {
  const TileHead head{.column = tile % grid_.columns(),
                      .row = tile / grid_.columns(),
                      .bytes = static_cast<uint32_t>(data.size())};
  Bytes chunk(sizeof(head) + data.size());
  std::memcpy(chunk.data(), &head, sizeof(head));
  std::ranges::copy(data, chunk.data() + sizeof(head));

  std::unique_lock lock(mutex_);
  FERRY_ASSERT(offsets_.at(tile) == 0);
  file_.draft().write_at(end_, chunk);
  offsets_[tile] = end_;
  end_ += chunk.size();
  if (end_ - written_back_ < kWritebackBytes) return;
  const uint64_t start = written_back_;
  written_back_ += kWritebackBytes;
  lock.unlock();
  file_.draft().start_writeback(start, kWritebackBytes);
}

void TiledExrWriter::commit() {
  const std::lock_guard lock(mutex_);
  FERRY_ASSERT(std::ranges::count(offsets_, 0) == 0);
  file_.draft().write_at(table_offset_, bytes_of(offsets_));
  file_.commit();
}

}  // namespace ferry
