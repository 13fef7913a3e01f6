#pragma once

#include "harbor/modelling/model.h"

namespace ferry::harbor {

// In its own space, standing on the origin. It uses no texture but the leaf mask.
Model model_prop(Prop prop, int detail);
// A spray of leaves, in its alpha.
TexelImage paint_leaf_mask();

// These stand on the frame, and vary by what they draw.
void place_tree(Model& model, const Frame& frame, Random& random);
void place_person(Model& model, const Frame& frame, Random& random);
void place_lamp(Model& model, const Frame& frame);

}  // namespace ferry::harbor
