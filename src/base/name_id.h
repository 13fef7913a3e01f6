#pragma once

#include <cstdint>
#include <string_view>

namespace ferry {

// The name of an object or a material, as Cryptomatte knows it: the 32-bit MurmurHash3, made into
// the bits of a float that is neither denormal, infinite nor NaN. So it is never zero.
using NameId = uint32_t;
NameId name_id(std::string_view name);

}  // namespace ferry
