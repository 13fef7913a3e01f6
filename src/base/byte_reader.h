#pragma once

#include <array>
#include <cstring>

#include "base/bytes.h"
#include "base/error.h"

// Writes and reads records that lie end to end, without alignment.
namespace ferry {

template <PlainData T>
void put(Bytes& out, const T& record, size_t size = sizeof(T)) {
  out.resize(out.size() + size);
  std::memcpy(out.data() + out.size() - size, &record, size);
}

// Seven bits a byte, the lowest first; the eighth says that more follow.
template <size_t kCount>
void put_varints(Bytes& out, const std::array<uint32_t, kCount>& numbers) {
  std::array<uint8_t, 5 * kCount> bytes;
  size_t size = 0;
  for (uint32_t number : numbers) {
    for (; number >= 0x80; number >>= 7) bytes[size++] = static_cast<uint8_t>(number | 0x80);
    bytes[size++] = static_cast<uint8_t>(number);
  }
  append(out, {bytes.data(), size});
}

// Throws BadInput rather than read past the end.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }
  ByteView rest() const { return rest_; }

  ByteView take(size_t size) {
    if (size > rest_.size()) throw BadInput("a record is cut short");
    const ByteView taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }
  template <PlainData T>
  T get(size_t size = sizeof(T)) {
    T record{};
    std::memcpy(static_cast<void*>(&record), take(size).data(), size);
    return record;
  }
  uint32_t get_varint() {
    uint32_t number = 0;
    for (int shift = 0; shift < 32; shift += 7) {
      const auto byte = get<uint8_t>();
      number |= (byte & 0x7fU) << shift;
      if (byte < 0x80) return number;
    }
    throw BadInput("a number is too long");
  }

 private:
  ByteView rest_;
};

}  // namespace ferry
