#pragma once

#include "harbor/modelling/model.h"

// The racing boats. They row down the course for ten seconds, and then start again.
namespace ferry::harbor {

inline constexpr int kGigCount = 3;
inline constexpr int kRowersInAGig = 3;

Frame gig_at(int gig, double time);
// How far its crew is through a stroke.
float stroke_of(int gig, double time);
// In the gig's frame.
Frame thwart(int rower);

// Its triangles are the same at every time, and it has no texture.
void add_gig(Model& model, int gig, double time);

}  // namespace ferry::harbor
