#include "harbor/market/hall.h"
#include "harbor/modelling/noise.h"
#include "harbor/plan/lots.h"
#include "harbor/town/props.h"

// What the market hall is made of. Each function here goes through all the things of its kind in
// the hall, and makes those that are anchored in the section.
namespace ferry::harbor {
namespace {

using Section = Hall::Section;

constexpr float kSpring = Hall::kSpring;
constexpr float kCoffer = 4;
constexpr float kRibDepth = 2.2f;

constexpr Look kWhitewash = {Finish::kLimewash, {0.98f, 0.97f, 0.94f}};
constexpr Look kGilding = {Finish::kGloss, {0.95f, 0.62f, 0.14f}};
constexpr Look kFloor = {Finish::kFlagstones, {0.99f, 0.96f, 0.92f}};
constexpr auto kBanners =
    std::to_array<Rgb>({{0.85f, 0.12f, 0.08f}, {0.95f, 0.68f, 0.12f}, {0.12f, 0.36f, 0.8f}});

float coffers_to_skylight(const Hall& hall) { return std::floor(hall.arc() / 2 / kCoffer); }

// How deep the vault is cut: a panel in two steps, with a rosette. Coffers are 1 apart.
float coffer_depth(float u, float v) {
  const Vec2f at = {u - std::floor(u) - 0.5f, v - std::floor(v) - 0.5f};
  const float out = max(std::abs(at.x), std::abs(at.y));
  const float radius = std::sqrt(square(at.x) + square(at.y));
  const float petals = std::abs(square(at.x) - square(at.y)) / (square(radius) + 1e-4f);
  return 0.4f * ramp(0.42f, 0.37f, out) + 0.3f * ramp(0.31f, 0.27f, out) -
         0.4f * ramp(0.13f + 0.07f * petals, 0.04f, radius);
}

// Between `lower` and `upper` of the unit square.
void add_shell(Model& model, const Hall& hall, Vec2f lower, Vec2f upper, uint32_t variant) {
  add_paving(model, {kFloor.finish, kFloor.tint, variant}, hall.floor(),
             {lower.x * hall.length(), (1 - upper.y) * hall.span()},
             {upper.x * hall.length(), (1 - lower.y) * hall.span()});
  const float coffers = coffers_to_skylight(hall);
  for (const Vec2f range : Hall::roofed_ranges(lower.y, upper.y)) {
    const Vec2f size = {(upper.x - lower.x) * hall.length(), (range.y - range.x) * hall.arc()};
    model.relief(
        {kWhitewash.finish, kWhitewash.tint, variant}, hall.floor(), size, [=](float s, float t) {
          const float x = mix(lower.x, upper.x, s) * hall.length();
          const float over = mix(range.x, range.y, t);
          const float up = min(over, 1 - over) / (0.5f - Hall::kSkylight);
          return SheetPoint{hall.on_vault(x, over, -coffer_depth(x / kCoffer + 0.5f, up * coffers)),
                            {x, over * hall.arc()}};
        });
  }
}

// One in the middle of each coffer. The light here is too even to show the relief alone.
void add_bosses(Model& model, const Hall& hall, const Section& section) {
  const float coffers = coffers_to_skylight(hall);
  for (float x = kCoffer; x < hall.length(); x += kCoffer) {
    for (float row = 0.5f; row < coffers; ++row) {
      const float up = row / coffers * (0.5f - Hall::kSkylight);
      for (const float over : {up, 1 - up}) {
        if (section.contains({x / hall.length(), over}))
          model.ball(kGilding, hall.floor(), hall.on_vault(x, over, -0.35f), 0.45f);
      }
    }
  }
}

// Closes the end of the vault, but for a fanlight.
void add_tympanum(Model& model, const Hall& hall, const Section& section, float x) {
  constexpr int kSpokes = 24;
  constexpr float kFanlight = 0.36f;
  const auto on_fan = [=](float over, float out) {
    return mix(Vec3f{x, kSpring, hall.span() / 2}, hall.on_vault(x, over, -1), out);
  };
  const Vec2f size = {(section.upper.y - section.lower.y) * hall.arc(), hall.span() / 5};
  model.relief(kWhitewash, hall.floor(), size, [=](float s, float t) {
    const Vec3f point = on_fan(mix(section.lower.y, section.upper.y, s), mix(kFanlight, 1.0f, t));
    return SheetPoint{point + Vec3f{0.2f * sine(4 * t), 0, 0}, {point.z, point.y}};
  });
  for (int i = 0; i < kSpokes; ++i) {
    const float over = static_cast<float>(i) / kSpokes;
    if (!section.contains({x / hall.length(), over})) continue;
    model.rope(kIronwork, hall.floor(), on_fan(over, 0.1f), on_fan(over, 0.97f), 0.25f);
    for (const float out : {0.1f, 0.24f, kFanlight}) {
      model.rope(kIronwork, hall.floor(), on_fan(over, out), on_fan((i + 1.0f) / kSpokes, out),
                 0.25f);
    }
  }
}

// A lattice arch on two columns.
void add_rib(Model& model, const Hall& hall, const Section& section, float x) {
  const int panels = static_cast<int>(hall.span() / 2);
  const auto bar = [&](Vec2f from, Vec2f to, float radius) {
    model.rope(kIronwork, hall.floor(), hall.on_vault(x, from.x / panels, from.y),
               hall.on_vault(x, to.x / panels, to.y), radius);
  };
  for (int panel = 0; panel < panels; ++panel) {
    const auto at = static_cast<float>(panel);
    if (!section.contains({x / hall.length(), (at + 0.5f) / panels})) continue;
    for (const float drop : {0.15f, kRibDepth}) {
      bar({at, drop}, {at + 1, drop}, 0.25f);
      if (model.detail() > 0) bar({at, drop}, {at + 1, kRibDepth + 0.15f - drop}, 0.1f);
    }
  }
  for (const float over : {0.0f, 1.0f}) {
    if (!section.contains({x / hall.length(), over})) continue;
    model.lathe(kIronwork, hall.floor().moved({x, 0, hall.on_vault(x, over, 1.4f).z}),
                {{0.8f, 0},
                 {0.75f, 1.2f},
                 {0.5f, 1.5f},
                 {0.4f, kSpring - 1.4f},
                 {1.3f, kSpring},
                 {0.1f, kSpring}},
                model.by_detail({4, 6, 8, 12, 16}));
  }
}

void add_glazing_bars(Model& model, const Hall& hall, const Section& section) {
  for (float x = 1; x < hall.length(); x += 2) {
    if (!section.contains({x / hall.length(), 0.5f})) continue;
    model.rope(kIronwork, hall.floor(), hall.on_vault(x, 0.5f - Hall::kSkylight, 0),
               hall.on_vault(x, 0.5f + Hall::kSkylight, 0), 0.11f);
  }
}

// The lamps' chains, and a banner from each side of every rib.
void add_hangings(Model& model, const Hall& hall, const Section& section) {
  for (const Vec2f hook : hall.hooks()) {
    if (!section.contains(hook)) continue;
    const Bulb bulb = hall.bulb_under(hook);
    const Vec3f top = hall.floor().point(hall.on_vault(hook.x * hall.length(), hook.y, 0));
    model.rope(kIron, {}, top, bulb.center + Vec3f{0, bulb.radius + 0.05f, 0}, 0.025f);
  }
  for (int bay = 0; bay < hall.bays(); ++bay) {
    for (const float over : {0.15f, 0.85f}) {
      if (!section.contains({(bay + 0.5f) / hall.bays(), over})) continue;
      const Frame hook = hall.floor()
                             .moved(hall.on_vault((bay + 0.5f) * Hall::kBay, over, kRibDepth))
                             .scaled(hall.span() / 100);
      model.rope(kIron, hook, {0, 0, 0}, {0, -2.5f, 0}, 0.04f);
      model.sheet({Finish::kCanvas, kBanners[bay % kBanners.size()]}, hook, 2 + 2 * model.detail(),
                  1 + 4 * model.detail(), [=](float s, float t) {
                    const float y = -2.5f - t * (8 + 4 * std::abs(s - 0.5f));
                    return SheetPoint{
                        {0.25f * t * sine(s + 1.3f * t + 0.37f * bay), y, 3 * s - 1.5f},
                        {3 * s, y}};
                  });
    }
  }
}

// Piers, with a tall opening between each and the next. They are seen from both sides.
void add_walls(Model& model, const Hall& hall, const Section& section) {
  constexpr float kPitch = 6;
  constexpr std::array<Vec2f, 5> kCorners = {{{0, 0}, {1, 0}, {1, 1}, {0, 1}, {0, 0}}};
  Frame wall = hall.floor().moved({0, 0, hall.span()});
  for (int side = 0; side < 4; ++side) {
    const float extent = side % 2 ? hall.span() : hall.length();
    const Vec2f way = kCorners[side + 1] - kCorners[side];
    for (float x = 0; x < extent; x += kPitch) {
      if (!section.contains(kCorners[side] + way * ((x + kPitch / 2) / extent))) continue;
      const Frame bay = wall.moved({x, 0, 0});
      model.box(kWhitewash, bay, {0, -0.1f, -0.3f}, {kPitch, 4.5f, 0.3f});
      model.box(kWhitewash, bay, {0, 9.5f, -0.6f}, {kPitch, kSpring + 0.3f, 1.2f});
      model.box(kWhitewash, bay, {0, 0, -0.5f}, {4, 9.6f, 0.5f});
      if (model.detail() < 2) continue;
      model.box(kIronwork, bay, {4.95f, 4.5f, -0.05f}, {5.05f, 9.5f, 0.05f});
      model.box(kIronwork, bay, {4, 7.7f, -0.04f}, {kPitch, 7.8f, 0.04f});
    }
    wall = wall.around_corner(extent);
  }
}

// Aisles along the hall, with stalls on both sides.
void add_trade(Model& model, const Hall& hall, const Section& section) {
  constexpr float kAisle = 19;
  Random random(hall.seed());
  const auto is_here = [&](Vec3f spot) {
    return section.contains({spot.x / hall.length(), 1 - spot.z / hall.span()});
  };
  const int aisles = static_cast<int>(hall.span() / kAisle - 1) / 2;  // Beside the middle one.
  for (int aisle = -aisles; aisle <= aisles; ++aisle) {
    const float z = hall.span() / 2 + aisle * kAisle;
    for (float x = 3.5f; x < hall.length() - 3; x += 7) {
      for (const float side : {-1.0f, 1.0f}) {
        const Vec3f spot = {x, 0, z + 5.5f * side};
        const uint64_t seed = random.bits();
        if (is_here(spot))
          add_stall(model, hall.floor().moved(spot).turned(side < 0 ? 0 : 0.5f), seed);
      }
    }
    for (float x = 1; x < hall.length() - 1; x += 1.5f) {
      const Vec3f spot = {x, 0, z + random.uniform(-3.4f, 3.4f)};
      Random person(random.bits());
      if (is_here(spot)) place_person(model, hall.floor().moved(spot), person);
    }
  }
}

}  // namespace

void add_hall_section(Model& model, const Hall& hall, const Section& section) {
  // In halves, as two textures could not use up the bytes of a part of the largest harbors.
  const float middle = mix(section.lower.x, section.upper.x, 0.5f);
  add_shell(model, hall, section.lower, {middle, section.upper.y}, 0);
  add_shell(model, hall, {middle, section.lower.y}, section.upper, 1);
  if (section.lower.x == 0) add_tympanum(model, hall, section, 0);
  if (section.upper.x == 1) add_tympanum(model, hall, section, hall.length());
  for (int bay = 0; bay < hall.bays(); ++bay)
    add_rib(model, hall, section, (bay + 0.5f) * Hall::kBay);
  if (model.detail() > 0) add_bosses(model, hall, section);
  add_glazing_bars(model, hall, section);
  add_hangings(model, hall, section);
  add_walls(model, hall, section);
  add_trade(model, hall, section);
}

void add_market(Model& model, const Lot& lot) {
  const Hall hall(lot.plan);
  const District& market = lot.plan.market();
  add_footing(model, lot, kLotSide);
  const float west = (lot.cell.column - market.first.column) * kLotSide;
  const auto row = static_cast<float>(market.end.row - lot.cell.row);
  for (const Vec2f range : Hall::roofed_ranges((row - 1) / market.rows(), row / market.rows())) {
    const Vec2f size = {kLotSide, (range.y - range.x) * hall.arc()};
    model.relief(kVerdigris, hall.floor(), size, [=](float s, float t) {
      const float x = west + s * kLotSide;
      const float over = mix(range.x, range.y, t);
      const float seam = 0.2f * ramp(0.4f, 1, cosine(x / 3));
      return SheetPoint{hall.on_vault(x, over, -1 - seam), {x, over * hall.arc()}};
    });
  }
}

}  // namespace ferry::harbor
