#pragma once

#include "base/system/reserved_array.h"
#include "render/shade/texturing.h"

namespace ferry {

// The surfaces of kept hits, after their textures and overrides. A hit's `shape` has its number.
// This is for measuring, on one thread with no limit of memory, and leaves out surfaces with
// extras.
class KeptVertices {
 public:
  uint32_t add() { return count_++; }
  bool has(uint32_t number) const { return number < count_ && starts_[number] != 0; }
  void fetch(uint32_t number) const {
    __builtin_prefetch(&words_[starts_[number]]);
    __builtin_prefetch(&words_[starts_[number] + 16]);
  }

  void keep(uint32_t number, int lane, const Surfaces& found, const TexturedSurfaces& textured) {
    if (number >= count_ || textured.extras) return;
    starts_[number] = end_;
    const SurfacePoints& point = found.point;
    const auto all = std::bit_cast<Parameters>(textured.parameters[lane]);
    uint32_t changed = 0;
    uint32_t next = end_ + sizeof(Head) / 4;
    for (size_t i = 0; i < all.size(); ++i) changed |= uint32_t{all[i] != kUsual[i]} << i;
    for (uint32_t rest = changed; rest != 0; rest &= rest - 1)
      words_[next++] = all[std::countr_zero(rest)];
    new (&words_[end_]) Head{in_lane(point.position, lane), found.objects[lane],
                             in_lane(point.normal, lane),   in_lane(textured.normal, lane),
                             point.clearance[lane],         point.retreat[lane],
                             textured.bulge[lane],          changed,
                             textured.solids[lane],         textured.bumped[lane],
                             textured.panes[lane]};
    end_ = (next + 1) / 2 * 2;
  }

  void recall(const PerLane<uint32_t>& numbers, SurfacePoints& point, TexturedSurfaces& textured,
              PerLane<NameKey>& objects) const {
    PerLane<const Head*> heads;
    for (int lane = 0; lane < kLaneCount; ++lane) {
      const uint32_t* next = &words_[starts_[numbers[lane]]];
      heads[lane] = reinterpret_cast<const Head*>(next);
      next += sizeof(Head) / 4;
      textured.parameters[lane] = {};
      for (uint32_t rest = heads[lane]->changed; rest != 0; rest &= rest - 1)
        std::memcpy(
            reinterpret_cast<char*>(&textured.parameters[lane]) + 4 * std::countr_zero(rest),
            next++, 4);
      objects[lane] = heads[lane]->object;
      textured.solids[lane] = heads[lane]->solid;
    }
    point = {gather(heads, &Head::position), gather(heads, &Head::flat_normal),
             gather(heads, &Head::clearance), gather(heads, &Head::retreat)};
    textured.normal = gather(heads, &Head::normal);
    textured.bulge = gather(heads, &Head::bulge);
    textured.bumped = gather([&](int lane) { return heads[lane]->is_bumped; });
    textured.panes = gather([&](int lane) { return heads[lane]->is_pane; });
    textured.smoothly_coated = false;
    textured.extras.reset();
  }

 private:
  using Parameters = std::array<uint32_t, sizeof(SurfaceParameters) / 4>;
  static constexpr auto kUsual = std::bit_cast<Parameters>(SurfaceParameters{});

  // The words of the parameters that are not the usual ones follow it.
  struct Head {
    Vec3d position;
    NameKey object;
    Vec3f flat_normal;
    Vec3f normal;
    float clearance;
    float retreat;
    float bulge;
    uint32_t changed;
    Solid solid;
    bool is_bumped;
    bool is_pane;
  };

  ReservedArray<uint32_t> starts_{31 << 20};
  std::unique_ptr<uint32_t[]> words_ = std::make_unique_for_overwrite<uint32_t[]>(1 << 30);
  uint32_t count_ = 0;
  uint32_t end_ = 2;
};

}  // namespace ferry
