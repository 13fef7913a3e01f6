#pragma once

#include <type_traits>

namespace ferry {

// Has `emplace_back` build a value where it is to lie. To copy one that was just built, field by
// field, stalls the processor.
template <typename Make>
struct InPlace {
  explicit InPlace(Make maker) : make(maker) {}
  operator std::invoke_result_t<Make>() const { return make(); }

  Make make;
};

}  // namespace ferry
