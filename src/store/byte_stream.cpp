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

void put_tile(Bytes& out, const TileSums& tile) {
  for (const Sum sum : tile.sums()) put_sum(out, sum);
  tile.parts().write(out);
}

void add_tile(ByteReader& reader, TileSums& tile) {
  for (Sum& sum : tile.sums()) add_sum(reader, sum);
  tile.parts().read(reader, tile.rect());
}

Sum get_sum(ByteReader& reader) {
  const auto head = reader.get<uint8_t>();
  const int skipped = head >> 4 & kMaxSkipped;
  const int size = head & 15;
  if (skipped + size > kMaxMagnitudeBytes) throw BadInput("a sum is out of range");
  // A copy of a constant size is one load, where any other is a call and a stall.
  const Magnitude bytes = reader.rest().size() >= sizeof(Magnitude)
                              ? ByteReader(reader).get<Magnitude>()
                              : ByteReader(reader).get<Magnitude>(size);
  reader.take(size);
  const auto magnitude =
      static_cast<Sum>((bytes & ((Magnitude{1} << 8 * size) - 1)) << 8 * skipped);
  return (head & kNegative) != 0 ? -magnitude : magnitude;
}

void add_sum(ByteReader& reader, Sum& total) {
  const Sum sum = total + get_sum(reader);
  require_in_range(sum);
  total = sum;
}

}  // namespace ferry
