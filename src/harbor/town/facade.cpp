#include "harbor/modelling/noise.h"
#include "harbor/town/buildings.h"

namespace ferry::harbor {
namespace {

constexpr float kReveal = 0.22f;

struct Opening {
  float left, right, bottom, top;
  uint64_t seed;

  float middle() const { return (left + right) / 2; }
};

// The lines that cut a wall into piers and openings: an opening starts at each odd one.
struct WallGrid {
  std::vector<float> xs;
  std::vector<float> ys;
};

WallGrid lay_out(float width, const FacadeStyle& style) {
  WallGrid grid = {{0}, {-kFooting}};
  const int bays = max(1, static_cast<int>(width / style.bay));
  for (int bay = 0; bay < bays; ++bay) {
    const float middle = (bay + 0.5f) * width / bays;
    grid.xs.insert(grid.xs.end(), {middle - style.window.x / 2, middle + style.window.x / 2});
  }
  for (int floor = 0; floor < style.floors; ++floor) {
    const float sill = floor * style.storey + (style.storey - style.window.y) * 0.6f;
    grid.ys.insert(grid.ys.end(), {floor == 0 && style.shops ? 0.1f : sill, sill + style.window.y});
  }
  grid.xs.push_back(width);
  grid.ys.push_back(style.height());
  return grid;
}

void add_pierced_wall(Model& model, const Frame& frame, const WallGrid& grid, const Look& look) {
  std::vector<Vec3f> points;
  for (const float y : grid.ys) {
    for (const float x : grid.xs) points.push_back({x, y, 0});
  }
  std::vector<Model::Quad> quads;
  const auto stride = static_cast<uint32_t>(grid.xs.size());
  for (uint32_t row = 0; row + 1 < grid.ys.size(); ++row) {
    for (uint32_t column = 0; column + 1 < stride; ++column) {
      const uint32_t first = row * stride + column;
      const Model::Quad rim = {first, first + 1, first + stride + 1, first + stride};
      if (row % 2 == 0 || column % 2 == 0) {
        quads.push_back(rim);
        continue;
      }
      const auto back = static_cast<uint32_t>(points.size());
      for (uint32_t i = 0; i < 4; ++i) {
        points.push_back(points[rim[i]] - Vec3f{0, 0, kReveal});
        quads.push_back({rim[i], rim[(i + 1) % 4], back + (i + 1) % 4, back + i});
      }
    }
  }
  model.faces(look, frame, points, quads);
}

void add_glazing(Model& model, const Frame& frame, const Opening& o) {
  constexpr std::array<Rgb, 3> kRooms = {
      {{0.012f, 0.016f, 0.02f}, {0.03f, 0.035f, 0.04f}, {0.3f, 0.27f, 0.22f}}};
  const Rgb room = kRooms[static_cast<size_t>(roll(o.seed, 0) * 2.4f)];
  const float z = model.detail() == 0 ? 0.02f : -kReveal;
  model.quad(
      {Finish::kGlass, room}, frame,
      {{{o.left, o.bottom, z}, {o.right, o.bottom, z}, {o.right, o.top, z}, {o.left, o.top, z}}});
  model.add(Pane{frame.point({o.middle(), (o.bottom + o.top) / 2, z + 0.01f}),
                 frame.axes.x * (o.right - o.left), frame.axes.y * (o.top - o.bottom)});
  if (model.detail() < 2) return;

  const auto bar = [&](float left, float right, float bottom, float top, float depth) {
    model.box(kWhitePaint, frame, {left, bottom, z - 0.01f}, {right, top, z + depth});
  };
  const float transom = mix(o.bottom, o.top, 0.68f);
  bar(o.middle() - 0.04f, o.middle() + 0.04f, o.bottom, o.top, 0.06f);
  bar(o.left, o.right, transom - 0.035f, transom + 0.035f, 0.05f);
  if (model.detail() < 4) return;
  bar(o.left, o.left + 0.08f, o.bottom, o.top, 0.06f);
  bar(o.right - 0.08f, o.right, o.bottom, o.top, 0.06f);
}

void add_shutters(Model& model, const Frame& frame, const Opening& o, const Look& look) {
  const float leaf = (o.right - o.left) / 2;
  const bool closed = roll(o.seed, 1) < 0.12f;
  for (const int side : {0, 1}) {
    const float ajar = closed ? 0.48f : 0.01f + 0.12f * square(square(roll(o.seed, 2 + side)));
    const Frame hinge =
        frame.moved({side ? o.right : o.left, 0, 0.03f}).turned(side ? -ajar : ajar - 0.5f);
    model.box(look, hinge, {0, o.bottom, -0.02f}, {leaf, o.top, 0.02f});
  }
}

void add_balcony(Model& model, const Frame& frame, const Opening& o, const Look& trim) {
  const float left = o.left - 0.4f;
  const float right = o.right + 0.4f;
  const float floor = o.bottom - 0.4f;
  const float rail = floor + 1;
  model.box(trim, frame, {left, floor - 0.14f, 0}, {right, floor, 0.75f});
  const std::array<Vec3f, 4> path = {
      {{left, rail, 0}, {left, rail, 0.7f}, {right, rail, 0.7f}, {right, rail, 0}}};
  for (int side = 0; side < 3; ++side) {
    model.rope(kIron, frame, path[side], path[side + 1], 0.03f);
    const int balusters = (side == 1 ? 3 : 1) * model.detail();
    for (int i = 0; i < balusters; ++i) {
      const Vec3f top = mix(path[side], path[side + 1], static_cast<float>(i) / balusters);
      model.rope(kIron, frame, top - Vec3f{0, 1, 0}, top, 0.016f);
    }
  }
}

void add_window_box(Model& model, const Frame& frame, const Opening& o) {
  model.box({Finish::kMatte, {0.4f, 0.15f, 0.07f}}, frame, {o.left, o.bottom, 0.05f},
            {o.right, o.bottom + 0.18f, 0.3f});
  for (int i = 0; i < 5; ++i) {
    const Look look = {Finish::kMatte, i % 2 ? Rgb{0.7f, 0.04f, 0.07f} : Rgb{0.07f, 0.17f, 0.03f}};
    const Vec3f center = {mix(o.left, o.right, 0.1f + 0.2f * i), o.bottom + 0.26f, 0.24f};
    model.ball(look, frame, center, 0.1f + 0.08f * roll(o.seed, 8 + i));
  }
}

void dress_window(Model& model, const Frame& frame, const Opening& o, const FacadeStyle& style) {
  if (model.detail() < 1) return;
  if (style.shutters) add_shutters(model, frame, o, style.joinery);
  if (model.detail() < 2) return;
  model.box(style.trim, frame, {o.left - 0.12f, o.bottom - 0.1f, -0.1f},
            {o.right + 0.12f, o.bottom + 0.01f, 0.12f});
  if (model.detail() < 3) return;
  model.box(style.trim, frame, {o.left - 0.15f, o.top + 0.02f, -0.01f},
            {o.right + 0.15f, o.top + 0.22f, 0.09f});
  if (!style.balconies) return;
  const float luck = roll(o.seed, 4);
  if (luck < 0.35f && o.bottom > style.storey) add_balcony(model, frame, o, style.trim);
  if (luck > 0.88f) add_window_box(model, frame, o);
}

void add_awning(Model& model, const Frame& frame, float width, const FacadeStyle& style) {
  const int stripes = model.detail() < 3 ? 1 : 2 * static_cast<int>(width) + 1;
  for (int stripe = 0; stripe < stripes; ++stripe) {
    const Look look = stripe % 2 ? kWhitePaint : Look{Finish::kMatte, style.joinery.tint};
    model.sheet(
        look, frame, 1, 4,
        [&](float s, float t) {
          const float x = mix(0.4f, width - 0.4f, (stripe + s) / stripes);
          const float reach = min(1.0f, (1 - t) * 4 / 3);
          const float drop = 0.55f * reach * (1.3f - 0.3f * reach) + (t == 0 ? 0.22f : 0);
          return SheetPoint{{x, style.storey - drop, 1.5f * reach}, {x, t}};
        },
        Shading::kFlat);
  }
}

}  // namespace

void add_blank_wall(Model& model, const Frame& frame, float width, const FacadeStyle& style) {
  const float top = style.height();
  model.quad(style.wall, frame,
             {{{0, -kFooting, 0}, {width, -kFooting, 0}, {width, top, 0}, {0, top, 0}}});
}

void add_facade(Model& model, const Frame& frame, float width, const FacadeStyle& style,
                uint64_t seed) {
  const WallGrid grid = lay_out(width, style);
  if (model.detail() == 0) {
    add_blank_wall(model, frame, width, style);
  } else {
    add_pierced_wall(model, frame, grid, style.wall);
    const float top = style.height();
    model.box(style.trim, frame, {-0.02f, top - 0.35f, -0.01f}, {width + 0.02f, top - 0.05f, 0.2f});
  }
  for (size_t row = 1; row + 1 < grid.ys.size(); row += 2) {
    for (size_t column = 1; column + 1 < grid.xs.size(); column += 2) {
      const Opening opening = {grid.xs[column], grid.xs[column + 1], grid.ys[row], grid.ys[row + 1],
                               hash_of(seed, row, column)};
      add_glazing(model, frame, opening);
      if (row > 1 || !style.shops) dress_window(model, frame, opening, style);
    }
  }
  if (!style.shops || model.detail() == 0) return;
  model.box(style.trim, frame, {0, style.storey, -0.01f}, {width, style.storey + 0.2f, 0.1f});
  model.box(kLimestone, frame, {0, -kFooting, -0.01f}, {width, 0.1f, 0.12f});
  if (roll(seed) < 0.45f) add_awning(model, frame, width, style);
}

}  // namespace ferry::harbor
