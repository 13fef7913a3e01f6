#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>

namespace ferry {

// A solid of glass, by what its inside does to light and by which lights it shades. ObjectRules
// numbers them from one.
using Solid = uint16_t;

// The solids that a ray is inside. The outermost always absorbs, so the stack is empty in the air
// and in clear glass.
//
// They are the digits of one number, and the innermost is the lowest. Its `base` is more than any
// solid of the shot. So it holds 32 if the shot has two kinds of solid, and never under four.
class SolidStack {
 public:
  SolidStack() = default;

  bool empty() const { return number() == 0; }
  Solid innermost(uint32_t base) const { return static_cast<Solid>(number() % base); }
  SolidStack without_innermost(uint32_t base) const { return SolidStack(number() / base); }

  // Returns nothing if the stack is full.
  std::optional<SolidStack> with(Solid innermost, uint32_t base) const {
    if (number() > (~uint64_t{0} - innermost) / base) return std::nullopt;
    return SolidStack(number() * base + innermost);
  }

 private:
  using Quarters = std::array<uint16_t, 4>;

  explicit SolidStack(uint64_t number) : quarters_(std::bit_cast<Quarters>(number)) {}
  uint64_t number() const { return std::bit_cast<uint64_t>(quarters_); }

  Quarters quarters_{};
};

}  // namespace ferry
