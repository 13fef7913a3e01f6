#pragma once

#include "harbor/modelling/model.h"
#include "harbor/plan/city_plan.h"

namespace ferry::harbor {

inline constexpr Look kIronwork = {Finish::kGloss, {0.34f, 0.8f, 0.72f}};

// The shape of the market hall, which is there to defeat locality. It is one barrel vault, over
// half as high as it is wide, so that a bounce may land anywhere in it. And it holds about an
// eighth of the harbor, far more than a worker can copy: its lots have only the footing and the
// outer roof, and what is within is cut into sections, each of them a part.
//
// Points are relative to `floor()`, the north-west corner, and the vault runs along x.
class Hall {
 public:
  static constexpr float kSpring = 11;        // The height at which the vault starts.
  static constexpr float kBay = 12;           // From one rib to the next.
  static constexpr float kSkylight = 0.018f;  // Half its width, as a share of the way over.

  // A rectangle of the unit square, whose x goes along the hall and y over it, from south to north.
  // It has that piece of the floor and of the vault, and whatever is anchored in it.
  struct Section {
    Vec2f lower;
    Vec2f upper;
    uint64_t seed;

    // Every point of the unit square, edges and all, is in just one section.
    bool contains(Vec2f point) const;
  };

  explicit Hall(const CityPlan& plan);

  uint64_t seed() const { return seed_; }
  const Frame& floor() const { return floor_; }
  float length() const { return length_; }
  float span() const { return span_; }
  float arc() const { return 1.56f * span_; }  // About how far it is over the vault.
  int bays() const { return static_cast<int>(length_ / kBay); }

  // `over` goes from 0 on the south side to 1 on the north, and `drop` is inward from the shell.
  Vec3f on_vault(float x, float over, float drop) const;
  // What lies on each side of the skylight, of a range of `over`.
  static std::vector<Vec2f> roofed_ranges(float from, float to);
  // Where lamps hang from the ribs, in the unit square, and the lamp that hangs there.
  std::vector<Vec2f> hooks() const;
  Bulb bulb_under(Vec2f hook) const;

  uint32_t section_count() const { return columns_ * rows_; }
  // Along a Hilbert curve.
  std::vector<Section> sections() const;

 private:
  uint64_t seed_;
  Frame floor_;
  float length_;
  float span_;
  uint32_t rows_;
  uint32_t columns_;
};

void add_hall_section(Model& model, const Hall& hall, const Hall::Section& section);
// Its counter faces +z.
void add_stall(Model& model, const Frame& frame, uint64_t seed);

}  // namespace ferry::harbor
