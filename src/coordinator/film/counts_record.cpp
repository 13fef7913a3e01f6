#include "coordinator/film/counts_record.h"

#include <algorithm>
#include <bit>

#include "base/error.h"

namespace ferry {

pb::CountsRecord encode_counts(std::span<const uint32_t> counts) {
  std::vector<uint32_t> values;
  for (const uint32_t count : counts) {
    const auto place = std::ranges::lower_bound(values, count);
    if (place == values.end() || *place != count) values.insert(place, count);
  }
  pb::CountsRecord record;
  if (values.size() < 2) return record;
  record.mutable_values()->Add(values.begin(), values.end());
  const auto width = static_cast<uint32_t>(std::bit_width(values.size() - 1));
  std::string& indices = *record.mutable_indices();
  uint64_t bits = 0;
  uint32_t held = 0;
  for (const uint32_t count : counts) {
    bits |= static_cast<uint64_t>(std::ranges::lower_bound(values, count) - values.begin()) << held;
    for (held += width; held >= 8; held -= 8, bits >>= 8)
      indices.push_back(static_cast<char>(bits));
  }
  if (held > 0) indices.push_back(static_cast<char>(bits));
  return record;
}

std::vector<uint32_t> decode_counts(const pb::CountsRecord& record, uint32_t tiles,
                                    uint32_t uniform_count) {
  const auto require = [](bool condition) {
    if (!condition) throw BadInput("its counts are malformed");
  };
  std::vector<uint32_t> counts(tiles, uniform_count);
  if (record.values().empty()) return counts;
  const auto width = static_cast<uint32_t>(std::bit_width(record.values_size() - 1U));
  require(8 * record.indices().size() >= size_t{tiles} * width);
  auto next = record.indices().begin();
  uint64_t bits = 0;
  uint32_t held = 0;
  for (uint32_t& count : counts) {
    for (; held < width; held += 8) bits |= uint64_t{static_cast<uint8_t>(*next++)} << held;
    const auto index = static_cast<int>(bits & ((1U << width) - 1));
    require(index < record.values_size());
    count = record.values(index);
    bits >>= width;
    held -= width;
  }
  return counts;
}

}  // namespace ferry
