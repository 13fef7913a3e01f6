#pragma once

#include "harbor/plan/city_plan.h"
#include "harbor/shots/sky.h"
#include "scene/scene_index.h"
#include "shading/shot/shot.h"

namespace ferry::harbor {

enum Hour : uint32_t { kGoldenHour, kAfternoon, kNoon, kNight, kDusk, kHourCount };

const Sky& sky_at(Hour hour);

// A view under a sky and its sun. `image` is the blob of its painting. The fov is horizontal.
Shot outdoors(const Sky& sky, const BlobId& image, Vec3f position, Vec3f look_at, double fov);

// waterfront, aerial, street, market and dusk. Every lamp and lit window is a light of its shot.
std::vector<NamedShot> make_shots(const CityPlan& plan, uint64_t lot_triangles,
                                  const std::array<BlobId, kHourCount>& skies);

}  // namespace ferry::harbor
