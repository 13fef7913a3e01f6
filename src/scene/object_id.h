#pragma once

#include <cstdint>
#include <string_view>

namespace ferry {

// An object's name as Cryptomatte knows it: the 32-bit MurmurHash3, made into the bits of a float
// that is neither denormal, infinite nor NaN. So it is never zero.
using ObjectId = uint32_t;
ObjectId object_id(std::string_view name);

// All of a shot's area lights are one object.
inline constexpr std::string_view kNameOfShotLights = "lights";

uint32_t murmur_hash3(std::string_view text);

}  // namespace ferry
