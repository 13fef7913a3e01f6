#include "import/tessellation/curves.h"

#include <algorithm>
#include <atomic>
#include <optional>

#include "base/error.h"
#include "base/math/basis.h"
#include "base/math/elementary.h"
#include "import/tessellation/strand.h"

namespace ferry {
namespace {

using Vertex = RunBuilder::Vertex;
using Ring = std::vector<Vertex>;

constexpr size_t kCurvesPerBatch = 256;
constexpr double kMostTurn = radians(15.0);  // Along one segment.
constexpr int kMostSegments = 16;            // Of one span.
constexpr uint32_t kLeastSides = 4;
constexpr uint32_t kMostSides = 16;
constexpr uint64_t kBytesPerTriangle = 160;  // Of a cage, with the room that its arrays grow into.

// Makes one strand's triangles, as bands between the cross-sections along it.
class Sweep {
 public:
  Sweep(const Curves& curves, Strand strand, RunBuilder& builder)
      : curves_(curves),
        strand_(strand),
        builder_(builder),
        is_tube_(curves.normals.values.empty()),
        sides_(is_tube_ ? count_sides() : 1) {}

  void run() {
    Ring first;
    Ring last;
    Vec3d backward;
    const auto extend = [&](Ring ring) {
      if (last.empty()) {
        first = ring;
        backward = -frame_->normal;
      } else {
        add_band(last, ring);
      }
      last = std::move(ring);
    };
    for (int64_t span = 0; span < strand_.spans(); ++span) {
      const int segments = count_segments(span);
      for (int i = 0; i < segments; ++i) extend(ring_at(span, 1.0 * i / segments));
    }
    Ring end = ring_at(strand_.spans() - 1, 1);
    if (strand_.is_closed()) meet(first, end);
    extend(std::move(end));
    if (!is_tube_ || strand_.is_closed()) return;
    // The caps come last, since the first face that has a point says how it is displaced.
    add_cap(first, backward, false);
    add_cap(last, frame_->normal, true);
  }

 private:
  uint32_t count_sides() const {
    if (curves_.displacement) return kMostSides;
    double widest = 0;
    double total = 0;
    for (int64_t span = 0; span < strand_.spans(); ++span) {
      for (const double t : {0.0, 0.5}) {
        widest = max<double>(widest, strand_.value(curves_.widths, span, 2 * t, 1.0f));
        total += length(strand_.position(span, t + 0.5) - strand_.position(span, t));
      }
    }
    return static_cast<uint32_t>(
        clamp<double>(64 * std::sqrt(widest / total), kLeastSides, kMostSides));
  }

  // From how far the span turns and, for a ribbon, how far it twists.
  int count_segments(int64_t span) const {
    constexpr int kSteps = 4;
    double turn = 0;
    double twist = 0;
    for (int i = 0; i < kSteps; ++i) {
      const double from = 1.0 * i / kSteps;
      const double to = from + 1.0 / kSteps;
      turn += length(direction_within(span, to) - direction_within(span, from));
      twist += length(given_normal(span, to) - given_normal(span, from));
    }
    return static_cast<int>(
        clamp<double>(std::ceil(max(turn, twist) / kMostTurn), 1, kMostSegments));
  }

  // A chord has a direction even where points coincide and the derivative is zero.
  Vec3d direction_within(int64_t span, double t) const {
    constexpr double kStep = 1.0 / 64;
    return normalize_or(
        strand_.position(span, min(t + kStep, 1.0)) - strand_.position(span, max(t - kStep, 0.0)),
        {});
  }

  // The directions in which the curve arrives at a point and leaves it. They differ at a corner.
  std::pair<Vec3d, Vec3d> directions(int64_t span, double t) const {
    const int64_t spans = strand_.spans();
    const Vec3d own = direction_within(span, t);
    if (t == 0 && (span > 0 || strand_.is_closed())) {
      return {direction_within((span + spans - 1) % spans, 1), own};
    }
    return {own, t == 1 && strand_.is_closed() ? direction_within(0, 0) : own};
  }

  // The cross-section at a corner is slanted, so it is stretched for the tube to keep its width.
  Vec3d mitered(Vec3d offset) const { return offset + bend_ * (dot(offset, bend_) * stretch_); }

  Vec3d given_normal(int64_t span, double t) const {
    return normalize_or(to_double(strand_.value(curves_.normals, span, t, {})), {});
  }

  // The frame's `normal` is along the curve. A tube's frame turns no more than it must.
  void advance_frame(int64_t span, double t) {
    constexpr double kMostMiter = 2;
    const auto [arriving, leaving] = directions(span, t);
    const Vec3d along = normalize_or(arriving + leaving, frame_ ? frame_->normal : Vec3d{0, 0, 1});
    bend_ = normalize_or(leaving - arriving, {});
    stretch_ = clamp(1 / dot(along, leaving), 1.0, kMostMiter) - 1;
    if (arriving == Vec3d{} || leaving == Vec3d{}) stretch_ = 0;
    Vec3d up = given_normal(span, t);
    if (up == Vec3d{} && frame_) {
      const Vec3d mirror = normalize_or(frame_->normal + along, {});
      up = frame_->tangent - mirror * (2 * dot(frame_->tangent, mirror));
    }
    const Vec3d across = cross(along, up);
    if (length_squared(across) < 1e-12) {
      frame_ = BasisOf<double>::around(along);
    } else {
      frame_ = {cross(normalize(across), along), normalize(across), along};
    }
  }

  // A tube's last vertex is where its first is, with another v.
  Ring ring_at(int64_t span, double t) {
    advance_frame(span, t);
    const Vec3d center = strand_.position(span, t);
    double radius = max(0.0f, strand_.value(curves_.widths, span, t, 1.0f)) / 2.0;
    // A prism is as wide as a cylinder, on average over all views, if their perimeters are equal.
    if (is_tube_) radius *= std::numbers::pi / sides_ / elementary::sin_cos_turns(0.5 / sides_).sin;
    const Vec2f second_uv = strand_.value(curves_.second_uvs, span, t, {});
    const float u =
        to_float((static_cast<double>(span) + t) / static_cast<double>(strand_.spans()));
    Ring ring;
    for (uint32_t i = 0; i <= sides_; ++i) {
      const double v = 1.0 * i / sides_;
      const auto [sine, cosine] = elementary::sin_cos_turns(v);
      const Vec3d normal = frame_->to_world({cosine, sine, 0});
      const Vec3d outward = mitered(is_tube_ ? normal : frame_->bitangent * (2 * v - 1));
      ring.push_back({to_float(center + outward * radius), to_float(normal),
                      strand_.value(curves_.uvs, span, t, {u, to_float(v)}), second_uv});
    }
    return ring;
  }

  // Closes a loop: the last ring takes the first one's points, from the nearest onward.
  void meet(const Ring& first, Ring& end) const {
    const auto distance = [&](const Vertex& vertex) {
      return length(vertex.position - end[0].position);
    };
    const size_t nearest = std::ranges::min_element(first, {}, distance) - first.begin();
    for (size_t i = 0; i < end.size(); ++i) {
      const Vertex& same = first[is_tube_ ? (nearest + i) % sides_ : i];
      end[i].position = same.position;
      end[i].normal = same.normal;
    }
  }

  void add_band(const Ring& from, const Ring& to) {
    const uint32_t size = sides_ + 1;
    std::vector<RunBuilder::Triangle> triangles;
    for (uint32_t i = 0; i < sides_; ++i) {
      triangles.push_back({i, i + 1, size + i + 1});
      triangles.push_back({i, size + i + 1, size + i});
    }
    builder_.add(triangles, size_t{2} * size,
                 [&](uint32_t i, size_t = 0) { return i < size ? from[i] : to[i - size]; });
  }

  void add_cap(const Ring& ring, Vec3d outward, bool is_at_end) {
    std::vector<RunBuilder::Triangle> triangles;
    for (uint32_t i = 2; i < sides_; ++i) triangles.push_back({0, i - 1, i});
    builder_.add(triangles, sides_, [&](uint32_t i, size_t = 0) {
      Vertex vertex = ring[is_at_end ? i : sides_ - i];
      vertex.normal = to_float(outward);
      return vertex;
    });
  }

  const Curves& curves_;
  const Strand strand_;
  RunBuilder& builder_;
  const bool is_tube_;
  const uint32_t sides_;
  // These three are of the last cross-section.
  std::optional<BasisOf<double>> frame_;
  Vec3d bend_;
  double stretch_ = 0;
};

template <typename T>
void check_values(std::string_view what, const Curves::Values<T>& given, const Strand& end) {
  const size_t expected = given.rate == Curves::Rate::kConstant ? 1 : end.values_before(given.rate);
  if (given.values.empty() || given.values.size() == expected) return;
  throw BadInput("the curves have {} {}, and should have {}", given.values.size(), what, expected);
}

void sweep(const Curves& curves, size_t threads, const MeshOutput& output) {
  std::vector<Strand> batch_starts;
  Strand end(curves);
  for (size_t i = 0; i < curves.counts.size(); ++i, end = end.next()) {
    if (i % kCurvesPerBatch == 0) batch_starts.push_back(end);
  }
  if (const size_t points = end.values_before(Curves::Rate::kVertex);
      points != curves.points.size()) {
    throw BadInput("the curves have {} points, and should have {}", curves.points.size(), points);
  }
  check_values("widths", curves.widths, end);
  if (!std::ranges::all_of(curves.widths.values, [](float width) { return std::isfinite(width); }))
    throw BadInput("a width is not finite");
  check_values("normals", curves.normals, end);
  check_values("texture coordinates", curves.uvs, end);
  check_values("second texture coordinates", curves.second_uvs, end);

  for_each_batch(curves.counts.size(), kCurvesPerBatch, threads, [&](size_t first, size_t last) {
    RunBuilder builder({.material = curves.material,
                        .object = curves.object,
                        .has_normals = true,
                        .has_uvs = true,
                        .has_second_uvs = !curves.second_uvs.values.empty()},
                       output);
    Strand strand = batch_starts[first / kCurvesPerBatch];
    for (size_t i = first; i < last; ++i, strand = strand.next()) {
      if (strand.spans() > 0) Sweep(curves, strand, builder).run();
    }
    builder.flush();
  });
}

void append(const Mesh& run, Cage& cage) {
  for (const RunBuilder::Triangle& triangle : run.triangles) {
    cage.face_sizes.push_back(3);
    for (const uint32_t corner : triangle) cage.face_points.push_back(cage.points.size() + corner);
  }
  const auto extend = [](auto& all, const auto& more) {
    all.insert(all.end(), more.begin(), more.end());
  };
  extend(cage.points, run.positions);
  extend(cage.normals.values, run.normals);
  extend(cage.uvs.values, run.uvs);
  extend(cage.second_uvs.values, run.second_uvs);
}

}  // namespace

void tessellate(const Curves& curves, Workspace workspace, const MeshOutput& output) {
  if (!curves.displacement) return sweep(curves, SIZE_MAX, output);
  std::atomic<uint64_t> triangles = 0;
  sweep(curves, SIZE_MAX, [&](const Mesh& run) { triangles += run.triangles.size(); });
  workspace.set_aside(triangles * kBytesPerTriangle, "displaced curves");
  Cage cage{.scheme = Cage::Scheme::kNone,
            .parts = {{curves.material, curves.displacement}},
            .object = curves.object};
  sweep(curves, 1, [&](const Mesh& run) { append(run, cage); });
  tessellate(cage, workspace, output);
}

}  // namespace ferry
