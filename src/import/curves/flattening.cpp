#include "import/curves/flattening.h"

#include <algorithm>
#include <utility>

#include "import/curves/bend.h"

namespace ferry {
namespace {

// A curve's turns are shared among about so many segments, if each then turns within these limits.
constexpr double kUsualSegments = 6;
constexpr double kSegmentsOfManyKeys = 4;  // Each costs more, and is blurred.
constexpr double kLeastTurn = radians(5.0);
constexpr double kMostTurn = radians(15.0);
// How far a value may be from changing evenly along a segment. A width's is of the curve's widest.
constexpr double kMostUnevenness = 0.02;
constexpr double kMostSegments = 16;  // Of one span.

double size_of(float value) { return abs(value); }
double size_of(Vec2f value) { return max(abs(value.x), abs(value.y)); }

class Flattener {
 public:
  Flattener(const Curves& curves, Spline first)
      : curves_(curves),
        spline_(first),
        primvars_(curves.primvars.size()),
        keys_(curves.keys.size()) {
    strands_.form = curves.are_flat ? CurveForm::kFlat : CurveForm::kRound;
    if (!curves.keys[0].normals.values.empty()) strands_.form = CurveForm::kRibbon;
    strands_.are_loops = curves.ends == Curves::Ends::kPeriodic;
    strands_.v_runs_across = curves.uvs.values.empty();
    strands_.keys = static_cast<uint32_t>(curves.keys.size());
  }

  Mesh flatten(size_t count) && {
    for (size_t i = 0; i < count; ++i, spline_ = spline_.next()) {
      if (spline_.spans() > 0) add_strand();
    }
    for (const KeyPoints& key : keys_) {
      strands_.points.insert(strands_.points.end(), key.points.begin(), key.points.end());
      strands_.across.insert(strands_.across.end(), key.across.begin(), key.across.end());
    }
    return {.material = curves_.material,
            .object = curves_.object,
            .strands = std::move(strands_),
            .primvars = std::move(primvars_)};
  }

 private:
  using Key = Curves::Key;

  struct KeyPoints {
    std::vector<CurvePoint> points;
    std::vector<Vec3f> across;
  };

  template <typename T>
  const Curves::Values<T>& own_or_first(const Key& key, Curves::Values<T> Key::*member) const {
    return ((key.*member).values.empty() ? curves_.keys[0] : key).*member;
  }
  Vec3d normal_at(const Key& key, int64_t span, double t) const {
    return normalize_or(to_double(spline_.value(own_or_first(key, &Key::normals), span, t, {})),
                        {});
  }

  // A chord has a direction even where points coincide and the derivative is zero.
  Vec3d direction_within(const Key& key, int64_t span, double t) const {
    constexpr double kStep = 1.0 / 64;
    const Vec3d from = spline_.position(key, span, max(t - kStep, 0.0));
    const Vec3d chord = spline_.position(key, span, min(t + kStep, 1.0)) - from;
    return length_squared(chord) > length_squared(from) * 0x1p-90 ? normalize(chord) : Vec3d{};
  }

  Bend bend_at(const Key& key, int64_t span, double t) const {
    const int64_t spans = spline_.spans();
    const Vec3d own = direction_within(key, span, t);
    if (t == 0 && (span > 0 || spline_.is_closed()))
      return {direction_within(key, (span + spans - 1) % spans, 1), own};
    return {own, own};
  }

  // How far the span turns or, if that is more, how far a ribbon twists.
  double turn_of(int64_t span) const {
    const auto swing = [](auto direction_at) {
      double sum = 0;
      Vec3d last = direction_at(0.0);
      for (const double t : {0.25, 0.5, 0.75, 1.0}) {
        const Vec3d next = direction_at(t);
        sum += length(next - std::exchange(last, next));
      }
      return sum;
    };
    double most = 0;
    for (const Key& key : curves_.seen_keys()) {
      if (curves_.basis != Curves::Basis::kLinear)
        most = max(most, swing([&](double t) { return direction_within(key, span, t); }));
      if (strands_.form == CurveForm::kRibbon)
        most = max(most, swing([&](double t) { return normal_at(key, span, t); }));
    }
    return most;
  }

  template <typename T>
  double unevenness(const Curves::Values<T>& given, int64_t span) const {
    if (given.rate != Curves::Rate::kVertex || curves_.basis == Curves::Basis::kLinear) return 0;
    const auto at = [&](float t) { return spline_.value(given, span, t, T{}); };
    const T first = at(0), last = at(1);
    const auto off = [&](float t) { return size_of(at(t) - mix(first, last, t)); };
    return max(off(1.0f / 3), off(2.0f / 3));
  }

  void add_strand() {
    const int64_t spans = spline_.spans();
    const Curves::Values<float>& widths = curves_.keys[0].widths;
    double total = 0;
    double widest = 0x1p-126;
    turns_.clear();
    for (int64_t span = 0; span < spans; ++span) {
      total += turns_.emplace_back(turn_of(span));
      widest = max<double>(widest, spline_.value(widths, span, 0.5, 1.0f));
    }
    const double allowed =
        clamp(total / (curves_.seen_keys().size() > 2 ? kSegmentsOfManyKeys : kUsualSegments),
              kLeastTurn, kMostTurn);

    const size_t first = strands_.uvs.size();
    for (int64_t span = 0; span < spans; ++span) {
      double uneven = max(unevenness(widths, span) / widest,
                          max(unevenness(curves_.uvs, span), unevenness(curves_.second_uvs, span)));
      for (const Curves::Values<Vec2f>& pair : curves_.primvars) {
        const double size = max(size_of(spline_.value(pair, span, 0.5, {})), 1.0);
        uneven = max(uneven, unevenness(pair, span) / size);
      }
      const double needed = max(turns_[span] / allowed, sqrt(uneven / kMostUnevenness));
      const auto segments = static_cast<int>(clamp(needed + 0.5, 1.0, kMostSegments));
      for (int i = 0; i < segments; ++i) add_point(first, span, 1.0 * i / segments);
    }
    add_point(first, spans - 1, 1);
    if (const size_t count = strands_.uvs.size() - first; count > 1) {
      strands_.counts.push_back(static_cast<uint32_t>(count));
    } else {
      drop_point();
    }
  }

  void add_point(size_t first, int64_t span, double t) {
    const double u = (static_cast<double>(span) + t) / static_cast<double>(spline_.spans());
    bool is_new = strands_.uvs.size() == first;
    strands_.uvs.push_back(spline_.value(curves_.uvs, span, t, {to_float(u), 0}));
    if (!curves_.second_uvs.values.empty())
      strands_.second_uvs.push_back(spline_.value(curves_.second_uvs, span, t, {}));
    for (size_t pair = 0; pair < primvars_.size(); ++pair)
      primvars_[pair].push_back(spline_.value(curves_.primvars[pair], span, t, {}));
    if (t == 1 && spline_.is_closed()) std::tie(span, t) = std::pair(0, 0.0);
    for (size_t number = 0; number < keys_.size(); ++number) {
      const Key& key = curves_.keys[number];
      auto& [points, across] = keys_[number];
      const Vec3f position = to_float(spline_.position(key, span, t));
      float radius = max(0.0f, spline_.value(own_or_first(key, &Key::widths), span, t, 1.0f)) / 2;
      if (strands_.form == CurveForm::kRibbon) {
        const Bend bend = bend_at(key, span, t);
        const Vec3d edge = bend.mitered(bend.frame(normal_at(key, span, t)).bitangent);
        radius *= length(across.emplace_back(to_float(edge)));
      }
      is_new =
          is_new || (number < curves_.seen_keys().size() && position != points.back().position);
      points.push_back({position, radius});
    }
    if (!is_new) drop_point();
  }

  void drop_point() {
    const auto drop = [](auto& array) {
      if (!array.empty()) array.pop_back();
    };
    drop(strands_.uvs);
    drop(strands_.second_uvs);
    std::ranges::for_each(primvars_, drop);
    for (KeyPoints& key : keys_) {
      drop(key.points);
      drop(key.across);
    }
  }

  const Curves& curves_;
  Spline spline_;
  Strands strands_;
  std::vector<std::vector<Vec2f>> primvars_;
  std::vector<KeyPoints> keys_;
  std::vector<double> turns_;  // Of each span of the curve in hand.
};

}  // namespace

Mesh flatten(const Curves& curves, Spline first, size_t count) {
  return Flattener(curves, first).flatten(count);
}

}  // namespace ferry
