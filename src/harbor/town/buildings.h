#pragma once

#include "harbor/modelling/model.h"

// A building's frame is at the left end of its front, on the ground, and it reaches back along -z.
namespace ferry::harbor {

// Walls go on down this far, so that they meet the ground on any slope.
inline constexpr float kFooting = 6;

struct FacadeStyle {
  Look wall;
  Look trim = kWhitePaint;
  Look joinery;  // Shutters, doors and awnings.
  int floors = 1;
  float storey = 3.2f;
  float bay = 2.5f;
  Vec2f window = {1.1f, 1.8f};
  bool shutters = false;
  bool balconies = false;
  bool shops = false;

  float height() const { return floors * storey + 0.5f; }
};

void add_facade(Model& model, const Frame& frame, float width, const FacadeStyle& style,
                uint64_t seed);
void add_blank_wall(Model& model, const Frame& frame, float width, const FacadeStyle& style);

// A pitched roof with its two gables. The frame is at the eaves, and the ridge runs along x.
struct Roof {
  float length;
  float span;
  float rise;
  Look tiles;
  Look gable;
};
void add_roof(Model& model, const Frame& frame, const Roof& roof);
Look random_tiles(Random& random);

void add_house(Model& model, const Frame& frame, Vec2f size, bool on_corner, uint64_t seed);
// These two are centred on their frames.
void add_tower(Model& model, const Frame& frame, float height, uint64_t seed);
void add_church(Model& model, const Frame& frame, uint64_t seed);

}  // namespace ferry::harbor
