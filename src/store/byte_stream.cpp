#include "store/byte_stream.h"

namespace ferry {
namespace {

using Magnitude = unsigned __int128;

constexpr uint8_t kNegative = 0x80;
constexpr int kMaxSkipped = 7;
constexpr int kMaxMagnitudeBytes = 15;

}  // namespace

void require_in_range(Sum sum) {
  constexpr Sum kLimit = Sum{1} << 8 * kMaxMagnitudeBytes;
  if (sum <= -kLimit || sum >= kLimit) throw BadInput("a sum is out of range");
}

void put_sum(Bytes& out, Sum sum) {
  const Magnitude magnitude = sum < 0 ? -static_cast<Magnitude>(sum) : static_cast<Magnitude>(sum);
  const auto low = static_cast<uint64_t>(magnitude);
  const auto high = static_cast<uint64_t>(magnitude >> 64);
  const int end = divide_up<int>(high != 0 ? 64 + std::bit_width(high) : std::bit_width(low), 8);
  const int skipped = min(min(std::countr_zero(low) / 8, kMaxSkipped), end);
  FERRY_ASSERT(end <= kMaxMagnitudeBytes);
  const auto head =
      static_cast<uint8_t>((sum < 0 ? kNegative : 0) | skipped << 4 | (end - skipped));
  put(out, (magnitude >> 8 * skipped) << 8 | head, 1 + end - skipped);
}

void put_mattes(Bytes& out, const Mattes& mattes) {
  const std::vector<Mattes::Cover> covers = mattes.ranked();
  put_varints<1>(out, {static_cast<uint32_t>(covers.size())});
  for (const Mattes::Cover& cover : covers) {
    put(out, cover.pixel);
    put(out, cover.object);
    put_varints<1>(out, {cover.samples});
  }
}

void put_tile(Bytes& out, const TileSums& tile) {
  for (const Sum sum : tile.sums()) put_sum(out, sum);
  put_mattes(out, tile.mattes());
}

void ByteReader::add_mattes(TileSums& tile) {
  const PixelRect& rect = tile.rect();
  for (uint32_t covers = get_varint(); covers > 0; --covers) {
    const Mattes::Cover cover{get<Pixel>(), get<NameId>(), get_varint()};
    const auto [x, y] = cover.pixel;
    if (x < rect.x0 || x >= rect.x1 || y < rect.y0 || y >= rect.y1)
      throw BadInput("a matte lies outside its tile");
    tile.mattes().add(cover);
  }
}

void ByteReader::add_tile(TileSums& tile) {
  for (Sum& sum : tile.sums()) add_sum_to(sum);
  add_mattes(tile);
}

Sum ByteReader::get_sum() {
  const auto head = get<uint8_t>();
  const int skipped = head >> 4 & kMaxSkipped;
  const int size = head & 15;
  if (skipped + size > kMaxMagnitudeBytes) throw BadInput("a sum is out of range");
  // A copy of a constant size is one load, where any other is a call and a stall.
  const Magnitude bytes = rest_.size() >= sizeof(Magnitude)
                              ? ByteReader(rest_).get<Magnitude>()
                              : ByteReader(rest_).get<Magnitude>(size);
  take(size);
  const auto magnitude =
      static_cast<Sum>((bytes & ((Magnitude{1} << 8 * size) - 1)) << 8 * skipped);
  return (head & kNegative) != 0 ? -magnitude : magnitude;
}

void ByteReader::add_sum_to(Sum& total) {
  const Sum sum = total + get_sum();
  require_in_range(sum);
  total = sum;
}

}  // namespace ferry
