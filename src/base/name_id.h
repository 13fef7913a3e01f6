#pragma once

#include <cstdint>
#include <string_view>

namespace ferry {

// The name of an object or a material, as Cryptomatte knows it: the 32-bit MurmurHash3, made into
// the bits of a float that is neither denormal, infinite nor NaN. So it is never zero.
using NameId = uint32_t;
NameId name_id(std::string_view name);

// A name as a scene and a shot know it. Among a few hundred thousand names some share a NameId, so
// this has 32 more bits of another hash above it.
using NameKey = uint64_t;
NameKey name_key(std::string_view name);
inline NameId id_of(NameKey key) { return static_cast<NameId>(key); }

}  // namespace ferry
