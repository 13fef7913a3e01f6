#include "harbor/port/vessels.h"
#include "harbor/town/props.h"

namespace ferry::harbor {
namespace {

constexpr Look kSpar = {Finish::kGloss, {0.5f, 0.27f, 0.09f}};
constexpr Look kSailcloth = {Finish::kCanvas, {0.98f, 0.93f, 0.82f}};
constexpr auto kTopsides = std::to_array<Rgb>(
    {{0.03f, 0.05f, 0.1f}, {0.035f, 0.03f, 0.03f}, {0.03f, 0.11f, 0.08f}, {0.05f, 0.09f, 0.2f}});

struct Mast {
  float along;
  float height;
  float yard;  // Half the length of the lowest.
};
constexpr std::array<Mast, 3> kMasts = {{{0.52f, 26, 7}, {0, 29, 7.8f}, {-0.52f, 23, 5.6f}}};

class ShipBuilder {
 public:
  ShipBuilder(Model& model, const Frame& frame, const Hull& hull, bool under_sail)
      : model_(model), frame_(frame), hull_(hull), under_sail_(under_sail) {}

  void add_mast(const Mast& mast) {
    model_.pole(kSpar, frame_, aloft(mast, 0), aloft(mast, 1), 0.34f, 0.08f);
    for (const float top : {0.38f, 0.68f}) {
      model_.lathe(kWhitePaint, frame_.moved(aloft(mast, top)).scaled(1.6f - top * 1.2f),
                   {{0.2f, -0.5f}, {1, 0}, {1, 0.12f}, {0.1f, 0.12f}}, 6, Shading::kFlat);
    }
    add_yards(mast);
    add_shrouds(mast, 1);
    add_shrouds(mast, -1);
    model_.sheet({Finish::kMatte, {0.7f, 0.04f, 0.03f}}, frame_.moved(aloft(mast, 1)),
                 2 + 3 * model_.detail(), 1, [](float s, float t) {
                   const float y = (t - 0.5f) * 0.7f * (1.05f - s) - 0.5f * s * s;
                   return SheetPoint{{3.5f * s, y, 0.3f * s * sine(2 * s)}, {}};
                 });
  }

  void add_stays() {
    const Vec3f bow = hull_.deck_center(0.9f);
    const Vec3f tip = bowsprit_tip();
    model_.pole(kSpar, frame_, bow, tip, 0.3f, 0.08f);
    line(tip, {hull_.length * 0.44f, 0.5f, 0}, 0);
    for (int i = 0; i < 3; ++i) {
      const Vec3f tack = mix(tip, bow, 0.28f * i);
      const Vec3f head = aloft(kMasts[0], 0.9f - 0.17f * i);
      line(tack, head, 0);
      if (under_sail_) {
        const Vec3f peak = mix(tack, head, 0.8f);
        const Vec3f clew = tack + Vec3f{-6.5f, 2, 1.3f};
        add_sail(model_, frame_,
                 {{clew, mix(tack, head, 0.04f)}, {peak - Vec3f{0.1f, 0, 0}, peak}, {0, 0, 0.9f}},
                 kSailcloth);
      }
      for (size_t mast = 1; mast < kMasts.size(); ++mast) {
        line(aloft(kMasts[mast - 1], 0.08f + 0.3f * i), aloft(kMasts[mast], 0.38f + 0.29f * i),
             0.25f);
      }
    }
    const Vec3f throat = aloft(kMasts[2], 0.36f);
    const Vec3f gooseneck = aloft(kMasts[2], 0.12f);
    const Sail spanker = {{gooseneck + Vec3f{-10, 0.6f, 1.5f}, gooseneck},
                          {throat + Vec3f{-6.5f, 4, 1.5f}, throat},
                          {0, 0, 0.7f}};
    model_.pole(kSpar, frame_, gooseneck, spanker.foot[0], 0.14f, 0.1f);
    model_.pole(kSpar, frame_, throat, spanker.head[0], 0.12f, 0.07f);
    line(spanker.head[0], aloft(kMasts[2], 0.8f), 0);
    if (under_sail_) add_sail(model_, frame_, spanker, kSailcloth);
  }

  // Strings of bulbs run from the bowsprit over the mastheads to the stern, and along each rail.
  void add_fixtures() {
    Vec3f from = bowsprit_tip();
    for (const Mast& mast : kMasts) {
      add_festoon(from, aloft(mast, 1));
      from = aloft(mast, 1);
      if (!under_sail_) continue;
      const Vec3f ahead = hull_.deck_center(mast.along + 0.36f) + Vec3f{0, 2.4f, -2};
      model_.add(Fixture{Fixture::Kind::kFloodlight, frame_.point(ahead),
                         frame_.point(aloft(mast, 0.6f))});
    }
    add_festoon(from, hull_.rail(-1));
    for (const float side : {-1.0f, 1.0f}) {
      for (const float along : {-0.9f, -0.45f, 0.0f, 0.45f, 0.85f})
        model_.add(
            Fixture{Fixture::Kind::kLantern,
                    frame_.point(hull_.rail(along) * Vec3f{1, 1, side} + Vec3f{0, 0.5f, 0})});
    }
  }

 private:
  Vec3f bowsprit_tip() const { return hull_.deck_center(0.9f) + Vec3f{11, 4.2f, 0}; }

  void add_festoon(Vec3f from, Vec3f to) {
    constexpr float kSpacing = 1.1f;
    constexpr float kSag = 0.045f;  // Of its length.
    const float span = length(to - from);
    const int bulbs = static_cast<int>(span / kSpacing);
    for (int i = 0; i < bulbs; ++i) {
      const float t = (i + 0.5f) / bulbs;
      const Vec3f droop = {0, 4 * kSag * span * t * (1 - t), 0};
      model_.add(Fixture{Fixture::Kind::kFestoonBulb, frame_.point(mix(from, to, t) - droop)});
    }
  }

  Vec3f aloft(const Mast& mast, float share) const {
    return hull_.deck_center(mast.along) + Vec3f{-0.04f, 1, 0} * (mast.height * share);
  }

  void line(Vec3f from, Vec3f to, float sag) { model_.rope(kRope, frame_, from, to, 0.036f, sag); }

  void add_yards(const Mast& mast) {
    const Frame braced = Frame{}.turned(0.14f);
    std::array<Vec3f, 2> below;
    for (int tier = 0; tier < 4; ++tier) {
      const float share = 0.33f + 0.24f * tier - 0.015f * tier * tier;
      const Vec3f sling = aloft(mast, share) + braced.axes.x * 0.45f;
      const Vec3f reach = braced.axes.z * (mast.yard * (1 - 0.19f * tier));
      const std::array<Vec3f, 2> arms = {sling + reach, sling - reach};
      const bool is_set = under_sail_ && tier > 0;
      for (const Vec3f& arm : arms) {
        model_.pole(kSpar, frame_, sling, arm, 0.16f, 0.07f);
        if (model_.detail() < 1) continue;
        const Vec3f bunt = {0.12f, -0.16f, 0};
        if (!is_set)
          model_.pole(kSailcloth, frame_, sling + bunt, mix(sling, arm, 0.92f) + bunt, 0.32f,
                      0.12f);
        line(arm, aloft(mast, share + 0.08f), 0);
        if (model_.detail() < 2) continue;
        const Vec3f belay = hull_.rail(mast.along - 0.42f);
        line(arm, {belay.x, belay.y, std::copysign(belay.z, arm.z)}, 0.4f);
      }
      if (is_set)
        add_sail(model_, frame_,
                 {below, {sling + reach * 0.93f, sling - reach * 0.93f}, braced.axes.x * 1.5f},
                 kSailcloth);
      below = arms;
    }
  }

  void add_shrouds(const Mast& mast, float side) {
    const auto chainplate = [&](float aft) {
      return hull_.rail(mast.along - aft) * Vec3f{1, 1, side};
    };
    const Vec3f hounds = aloft(mast, 0.38f) + Vec3f{0, 0, side * 0.4f};
    const int shrouds = model_.by_detail({1, 3, 4, 5, 5});
    for (int i = 0; i < shrouds; ++i) line(chainplate(0.14f * i / shrouds), hounds, 0);
    line(chainplate(0.17f), aloft(mast, 0.68f), 0);
    line(chainplate(0.2f), aloft(mast, 0.97f), 0);
    const int ratlines = model_.by_detail({0, 0, 10, 20, 20});
    for (int i = 1; i < ratlines; ++i) {
      const float t = static_cast<float>(i) / ratlines;
      model_.rope(kRope, frame_, mix(chainplate(0), hounds, t),
                  mix(chainplate(0.14f * (shrouds - 1) / shrouds), hounds, t), 0.018f);
    }
  }

  Model& model_;
  const Frame& frame_;
  const Hull& hull_;
  bool under_sail_;
};

}  // namespace

void add_tall_ship(Model& model, const Frame& frame, bool under_sail, uint64_t seed) {
  const Model::Object object(model, vessel_name("tall ship", seed));
  Random random(seed);
  const Hull hull = {.length = 38,
                     .beam = 8.4f,
                     .freeboard = 3,
                     .sheer = 1.7f,
                     .bulwark = 0.9f,
                     .fullness = 0.25f,
                     .sides = {Finish::kPlanks, pick(kTopsides, random), 1},
                     .stripe = {Finish::kPlanks, {0.85f, 0.62f, 0.22f}, 1},
                     .deck = kTimber};
  add_hull(model, frame, hull);
  ShipBuilder builder(model, frame, hull, under_sail);
  for (const Mast& mast : kMasts) builder.add_mast(mast);
  builder.add_stays();
  builder.add_fixtures();

  add_deckhouse(model, frame.moved(hull.deck_center(0.25f)), {5.5f, 2.1f, 3.4f}, kWhitePaint);
  add_deckhouse(model, frame.moved(hull.deck_center(-0.7f)), {4.5f, 1.9f, 4}, kTimber);
  for (int hand = 0; hand < 6; ++hand) {
    const Vec3f post = hull.deck_center(random.uniform(-0.5f, 0.5f));
    place_person(model, frame.moved(post + Vec3f{0, 0, hand % 2 ? 2.6f : -2.6f}), random);
  }
}

}  // namespace ferry::harbor
