#pragma once

#include <cstdint>
#include <optional>

// An instance whose primvars are in a table has its number in that table as a part of its id, so
// that no instance, and no ray that carries one, is any larger. Such an id is even, and an
// importer's other ids are odd. Its lowest byte is left for the spans of a motion.
namespace ferry {

using InstanceNumber = std::optional<uint32_t>;

inline constexpr uint32_t kInstanceNumbers = 1 << 24;

inline InstanceNumber number_in(uint64_t id) {
  if (id % 2 != 0) return std::nullopt;
  return static_cast<uint32_t>(id) >> 8;
}

// An odd `id` stays as it is if there is no number.
inline uint64_t with_number(uint64_t id, InstanceNumber number) {
  if (!number) return id;
  return (id >> 32 | 1) << 32 | *number % kInstanceNumbers << 8;
}

}  // namespace ferry
