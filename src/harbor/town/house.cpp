#include "harbor/town/buildings.h"

namespace ferry::harbor {
namespace {

constexpr auto kWashes = std::to_array<Rgb>({{0.9f, 0.6f, 0.2f},
                                             {0.92f, 0.75f, 0.4f},
                                             {0.86f, 0.42f, 0.22f},
                                             {0.72f, 0.2f, 0.13f},
                                             {0.9f, 0.56f, 0.44f},
                                             {0.92f, 0.85f, 0.7f},
                                             {0.92f, 0.9f, 0.85f},
                                             {0.9f, 0.8f, 0.6f},
                                             {0.36f, 0.56f, 0.72f},
                                             {0.56f, 0.7f, 0.58f},
                                             {0.92f, 0.88f, 0.78f}});
constexpr auto kPaints = std::to_array<Rgb>({{0.03f, 0.16f, 0.09f},
                                             {0.05f, 0.22f, 0.2f},
                                             {0.06f, 0.15f, 0.32f},
                                             {0.38f, 0.05f, 0.035f},
                                             {0.2f, 0.1f, 0.05f}});

FacadeStyle random_style(Random& random) {
  FacadeStyle style;
  style.wall = {Finish::kPlaster, pick(kWashes, random), random.below(64)};
  if (random.chance(0.12f)) style.wall = {Finish::kBrick};
  style.joinery = {Finish::kMatte, pick(kPaints, random)};
  style.floors = 3 + static_cast<int>(random.below(3));
  if (random.chance(0.12f)) ++style.floors;
  style.storey = random.uniform(3, 3.5f);
  style.bay = random.uniform(2.2f, 2.8f);
  style.window = {random.uniform(0.95f, 1.15f), random.uniform(1.6f, 2)};
  style.shutters = random.chance(0.65f);
  style.balconies = random.chance(0.6f);
  style.shops = true;
  return style;
}

void add_chimney(Model& model, const Frame& top, const Look& wall) {
  model.box(wall, top, {-0.5f, -3.5f, -0.3f}, {0.5f, 0, 0.3f});
  if (model.detail() < 3) return;
  model.box(kWhitePaint, top, {-0.58f, 0, -0.38f}, {0.58f, 0.1f, 0.38f});
  for (const float x : {-0.25f, 0.25f}) {
    model.lathe({Finish::kMatte, {0.5f, 0.2f, 0.1f}}, top.moved({x, 0.1f, 0}),
                {{0.14f, 0}, {0.1f, 0.45f}, {0.13f, 0.5f}}, 6);
  }
}

// The frame is at the left end of its sill.
void add_dormer(Model& model, const Frame& frame, const Roof& roof) {
  model.box(kWhitePaint, frame, {0, -0.3f, -2.2f}, {1.2f, 1.1f, 0});
  model.box({Finish::kGlass, Rgb::gray(0.02f)}, frame, {0.2f, 0.2f, -0.1f}, {1, 0.95f, 0.02f});
  model.box(roof.tiles, frame.rolled(0.02f), {-0.15f, 1.1f, -2.6f}, {1.35f, 1.2f, 0.1f});
}

}  // namespace

void add_house(Model& model, const Frame& frame, Vec2f size, bool on_corner, uint64_t seed) {
  Random random(seed);
  const auto [width, depth] = size;
  FacadeStyle style = random_style(random);
  add_facade(model, frame, width, style, random.bits());

  style.shops = style.balconies = false;
  const Frame right = frame.around_corner(width);
  const Frame back = right.around_corner(depth);
  const Frame left = back.around_corner(width);
  add_blank_wall(model, right, depth, style);
  style.bay *= 1.25f;
  if (on_corner) {
    add_facade(model, left, depth, style, random.bits());
  } else {
    add_blank_wall(model, left, depth, style);
  }
  add_facade(model, back, width, style, random.bits());

  const Vec3f eaves = {0, style.height(), 0};
  const bool gable_in_front = random.chance(0.35f);
  Roof roof = {width, depth, depth * random.uniform(0.2f, 0.34f), random_tiles(random), style.wall};
  if (gable_in_front)
    roof = {depth, width, width * random.uniform(0.3f, 0.5f), roof.tiles, style.wall};
  const Frame roof_frame = (gable_in_front ? right : frame).moved(eaves);
  add_roof(model, roof_frame, roof);
  if (model.detail() == 0) return;

  const Vec3f stack = {roof.length * random.uniform(0.15f, 0.85f), roof.rise + 0.7f,
                       -roof.span * random.uniform(0.35f, 0.65f)};
  add_chimney(model, roof_frame.moved(stack), style.wall);
  if (model.detail() < 2) return;
  model.pole(kIron, frame, {0.15f, -2, 0.1f}, {0.15f, style.height(), 0.1f}, 0.05f, 0.05f);
  if (gable_in_front || random.chance(0.4f)) return;
  for (float x = 1.2f; x + 2 < width; x += 3) {
    add_dormer(model, roof_frame.moved({x, roof.rise * 0.25f, -depth / 8}), roof);
  }
}

}  // namespace ferry::harbor
