#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// Quantities as people write them. Sizes are binary: a KB is 1,024 bytes.
namespace ferry {

inline constexpr uint64_t kKilobyte = uint64_t{1} << 10;
inline constexpr uint64_t kMegabyte = uint64_t{1} << 20;
inline constexpr uint64_t kGigabyte = uint64_t{1} << 30;

// "512MB", "1.5TB", "64k", "4096". Throws BadInput.
uint64_t parse_size(std::string_view text);
// "20M", "2G", "1500": powers of 1,000. Throws BadInput.
uint64_t parse_count(std::string_view text);

std::string format_size(uint64_t bytes);      // "1.50 GB"
std::string format_count(double count);       // "2.12 G"
std::string format_duration(double seconds);  // "4.2 s", "3 min 05 s"

}  // namespace ferry
