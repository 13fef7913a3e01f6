#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

namespace ferry {

static_assert(std::endian::native == std::endian::little, "blobs and records are little-endian");

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

template <typename T>
concept PlainData = std::is_trivially_copyable_v<T>;

template <PlainData T>
ByteView bytes_of(std::span<const T> items) {
  return {reinterpret_cast<const uint8_t*>(items.data()), items.size_bytes()};
}
template <PlainData T>
ByteView bytes_of(const std::vector<T>& items) {
  return bytes_of(std::span<const T>(items));
}
inline ByteView bytes_of(std::string_view text) { return bytes_of(std::span<const char>(text)); }

inline void append(Bytes& out, ByteView more) { out.insert(out.end(), more.begin(), more.end()); }

template <typename... Items>
size_t allocated_bytes(const std::vector<Items>&... vectors) {
  return ((vectors.capacity() * sizeof(Items)) + ...);
}

inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace ferry
