#include "harbor/production/set/furniture.h"

#include "harbor/modelling/noise.h"
#include "harbor/production/stage.h"

namespace ferry::harbor {

void add_tankard(Model& model, const Frame& frame) {
  const int sides = model.by_detail({6, 8, 12, 16, 20});
  model.lathe(
      kBrass, frame,
      {{0, 0}, {0.058f, 0}, {0.058f, 0.012f}, {0.053f, 0.02f}, {0.048f, 0.12f}, {0.052f, 0.13f}},
      sides);
  model.lathe({Finish::kMatte, {0.9f, 0.85f, 0.72f}}, frame,
              {{0.048f, 0.125f}, {0.056f, 0.14f}, {0.042f, 0.16f}, {0, 0.168f}}, sides);
  model.lathe(kBrass, frame.moved({0.06f, 0.068f, 0}).rolled(0.25f),
              {{0.03f, 0}, {0.037f, -0.008f}, {0.044f, 0}, {0.037f, 0.008f}, {0.03f, 0}}, sides);
}

void add_barrel(Model& model, const Frame& frame) {
  const int sides = model.by_detail({10, 12, 16, 24, 32});
  model.lathe(kTimber, frame,
              {{0.34f, 0}, {0.4f, 0.22f}, {0.425f, 0.5f}, {0.4f, 0.78f}, {0.34f, 1}}, sides);
  model.lathe(kTimber, frame, {{0.34f, 1}, {0, 1}}, sides, Shading::kFlat);
  for (const Frame& end : {frame, frame.moved({0, 1, 0}).rolled(0.5f)}) {
    model.lathe(kIron, end, {{0.353f, 0.02f}, {0.37f, 0.085f}}, sides);
    model.lathe(kIron, end, {{0.41f, 0.26f}, {0.416f, 0.32f}}, sides);
  }
}

void add_bunting(Model& model, const Frame& frame, Vec3f from, Vec3f to, float flag_size) {
  const float span = length(to - from);
  const float sag = 0.08f * span;
  model.rope(kRope, frame, from, to, 0.015f * flag_size, sag);
  const int count = static_cast<int>(span / flag_size);
  for (int flag = 0; flag < count; ++flag) {
    const float lift = 0.9f * roll(count, flag) - 0.3f;
    model.sheet(
        {Finish::kLeaf, kTeamColors[flag % kTeamColors.size()]}, frame, 1, 1 + model.detail(),
        [&](float s, float t) {
          const float along = (flag + 0.5f + 0.8f * (s - 0.5f) * (1.02f - t)) / count;
          const Vec3f hem = mix(from, to, along) - Vec3f{0, 4 * sag * along * (1 - along), 0};
          return SheetPoint{hem + Vec3f{0.3f * lift * t, -1.1f, -lift * t} * (t * flag_size), {}};
        });
  }
}

}  // namespace ferry::harbor
