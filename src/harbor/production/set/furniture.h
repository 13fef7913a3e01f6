#pragma once

#include "harbor/modelling/model.h"

// Each of these stands on its frame.
namespace ferry::harbor {

inline constexpr Look kBrass = {Finish::kBrass, {0.85f, 0.6f, 0.28f}};
inline constexpr Look kOak = {Finish::kPlanks, {0.3f, 0.17f, 0.09f}};

// It has no texture.
void add_tankard(Model& model, const Frame& frame);
// One unit high.
void add_barrel(Model& model, const Frame& frame);
// A string of small flags.
void add_bunting(Model& model, const Frame& frame, Vec3f from, Vec3f to, float flag_size);

}  // namespace ferry::harbor
