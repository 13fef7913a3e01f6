#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace ferry {

// A solid of glass, by what its inside does to light and by which lights it shades. ObjectRules
// numbers them from one.
using Solid = uint16_t;

// The solids that a ray is inside, the last that it entered first. The outermost always absorbs, so
// the stack is empty in the air and in clear glass.
class SolidStack {
 public:
  static constexpr size_t kMost = 4;

  bool empty() const { return solids_[0] == 0; }
  std::span<const Solid> all() const {
    return {solids_.begin(), std::ranges::find(solids_, Solid{0})};
  }

  // A full stack forgets the one inside the outermost, since most of a ray's way lies in that.
  void enter(Solid solid) {
    const size_t end = solids_.back() != 0 ? kMost - 1 : kMost;
    std::shift_right(solids_.begin(), solids_.begin() + end, 1);
    solids_[0] = solid;
  }

  void leave(size_t place) {
    std::shift_left(solids_.begin() + place, solids_.end(), 1);
    solids_.back() = 0;
  }

 private:
  std::array<Solid, kMost> solids_{};
};

}  // namespace ferry
