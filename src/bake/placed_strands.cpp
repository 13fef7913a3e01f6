#include "bake/placed_strands.h"

#include "bake/placed_mesh.h"
#include "base/math/basis.h"
#include "base/math/packing.h"

namespace ferry {
namespace {

void require_in_range(Vec3d base, Vec3d offset, double radius, const std::string& place) {
  if (is_in_range(abs(base + offset) + Vec3d{radius, radius, radius}) && is_in_range(offset))
    return;
  throw BadInput("{}: a curve reaches beyond {:g}", place, kMaxCoordinate);
}

}  // namespace

PlacedStrands::PlacedStrands(const Strands& strands, const Transform& transform,
                             const std::optional<Transform>& drift,
                             const MaterialTable::Entry& material, const std::string& place)
    : source_(strands),
      keys_(drift && (strands.keys > 1 || *drift != kNoRate) ? 2 : strands.keys),
      spans_(max(keys_, 2U) - 1) {
  if (strands.empty()) return;
  if (const char* flaw = strands.flaw()) throw BadInput("{}: {}", place, flaw);
  if (material.material.needs_uvs(0)) uvs_[0] = strands.uvs;
  if (material.material.needs_uvs(1)) uvs_[1] = strands.second_uvs;
  const uint32_t named_keys = drift ? 1 : keys_;
  common_ = {{.style = {strands.form, static_cast<uint8_t>(named_keys - 1), strands.v_runs_across}},
             transform.translation};
  const uint64_t seed = hash_bytes(bytes_of(std::span<const UnroundedSegment>(&common_, 1)),
                                   hash_of(material.material.fingerprint.low, strands.are_loops));
  common_.material = material.number;
  common_.style.spans = static_cast<uint8_t>(keys_ - 1);

  points_.resize(strands.points.size());
  across_.resize(strands.across.size());
  strands_.reserve(strands.counts.size());
  owners_.reserve(strands.segment_count());
  strands.for_each([&](size_t first, uint32_t count) {
    const bool is_closed = strands.is_closed(first, count);
    owners_.insert(owners_.end(), count - 1, static_cast<uint32_t>(strands_.size()));
    for (size_t key = 0; key < points_.size(); key += strands.point_count())
      place_points({key + first, count, is_closed}, transform.linear, place);
    strands_.push_back({first, count, is_closed, name_of({first, count}, named_keys, seed)});
  });
  if (!drift || keys_ == 1) return;
  set_adrift(*drift, place);
  if (const std::optional<Transform> inverse = transform.inverse()) {
    rolls_.resize(strands.point_count());
    for (const Strand& strand : strands_)
      turn_sections(strand, drift->linear * inverse->linear, place);
  }
}

void PlacedStrands::set_adrift(const Transform& rate, const std::string& place) {
  const size_t count = source_.point_count();
  points_.resize(2 * count);
  for (size_t at = 0; at < count; ++at) {
    const CurvePoint start = points_[at];
    const CurvePoint next = source_.keys > 1 ? points_[count + at] : start;
    const float spans = static_cast<float>(source_.keys - 1);
    const Vec3d end = to_double(start.position + (next.position - start.position) * spans) +
                      rate.point(to_double(source_.points[at].position));
    const float radius = max(start.radius + (next.radius - start.radius) * spans, 0.0f);
    require_in_range(common_.base, end, radius, place);
    points_[count + at] = {to_float(end), radius};
  }
  if (across_.empty()) return;
  across_.resize(2 * count);
  std::ranges::copy(std::span(across_).first(count), std::span(across_).last(count).begin());
}

void PlacedStrands::turn_sections(const Strand& strand, const Matrix3d& gradient,
                                  const std::string& place) {
  for (size_t at = strand.first; at < strand.first + strand.count; ++at) {
    const size_t start = min(at, strand.first + strand.count - 2);
    const Vec3d along =
        normalize_or(to_double(points_[start + 1].position - points_[start].position), {1, 0, 0});
    Vec3d side = BasisOf<double>::around(along).tangent;
    if (!across_.empty()) {
      const Vec3d across = to_double(Octahedral<16>::decode(across_[at]));
      side = normalize_or(across - along * dot(across, along), side);
    }
    const Vec3d other_side = cross(along, side);
    double roll = dot(other_side, gradient * side);
    double growth = dot(side, gradient * side);
    if (across_.empty()) {
      // A tube stays round, so it takes the mean of two directions across it.
      roll = (roll - dot(side, gradient * other_side)) / 2;
      growth = (growth + dot(other_side, gradient * other_side)) / 2;
    }
    rolls_[at] = curve_roll_of(roll);
    CurvePoint& end = points_[source_.point_count() + at];
    const double radius = max(end.radius + points_[at].radius * growth, 0.0);
    require_in_range(common_.base, to_double(end.position), radius, place);
    end.radius = to_float(radius);
  }
}

size_t PlacedStrands::point_at(const Strand& strand, int64_t number) {
  if (number < 0) return strand.first + strand.count - 2;
  return strand.first + (number < strand.count ? number : 1);
}

void PlacedStrands::place_points(const Strand& strand, const Matrix3d& linear,
                                 const std::string& place) {
  const int64_t beyond = strand.is_closed ? 1 : 0;
  const auto position_at = [&](int64_t number) {
    number = clamp(number, -beyond, strand.count - 1 + beyond);
    return to_double(source_.points[point_at(strand, number)].position);
  };
  for (int64_t number = 0; number < strand.count; ++number) {
    const size_t at = strand.first + number;
    double scale = 0;
    if (source_.form == CurveForm::kRibbon) {
      const Vec3d across = linear * normalize_or(to_double(source_.across[at]), {1, 0, 0});
      scale = length(across);
      across_[at] = Octahedral<16>::encode(to_float(normalize_or(across, {1, 0, 0})));
    } else {
      const Vec3d along =
          normalize_or(position_at(number + 1) - position_at(number - 1), {1, 0, 0});
      const double volume = abs(dot(linear.x, cross(linear.y, linear.z)));
      if (volume != 0) scale = sqrt(volume / length(linear * along));
    }
    const Vec3d offset = linear * position_at(number);
    const double radius = source_.points[at].radius * scale;
    require_in_range(common_.base, offset, radius, place);
    points_[at] = {to_float(offset), to_float(radius)};
  }
}

uint64_t PlacedStrands::name_of(const Strand& strand, uint32_t keys, uint64_t seed) const {
  const size_t count = source_.point_count();
  const auto add = [&]<typename T>(std::span<const T> all) {
    for (size_t key = 0; key < min(all.size(), keys * count); key += count)
      seed = hash_bytes(bytes_of(all.subspan(key + strand.first, strand.count)), seed);
  };
  add(std::span(points_));
  add(std::span(across_));
  for (const std::span<const Vec2f> set : uvs_) add(set);
  return seed;
}

UnroundedSegment PlacedStrands::segment(size_t index) const {
  const auto span = static_cast<uint32_t>(index % spans_);
  const uint32_t owner = owners_[index / spans_];
  const Strand& strand = strands_[owner];
  const size_t start = index / spans_ + owner;
  const auto number = static_cast<uint32_t>(start - strand.first);

  UnroundedSegment loose = common_;
  loose.has_before = strand.is_closed || number > 0 ? 1 : 0;
  loose.has_after = strand.is_closed || number + 2 < strand.count ? 1 : 0;
  loose.index = number << 8 | span;
  loose.mesh = strand.name;
  if (!rolls_.empty()) loose.roll = rolls_[start];
  for (const uint32_t key : {0, 1}) {
    const size_t shift = min(span + key, keys_ - 1) * (owners_.size() + strands_.size());
    for (int which = 1 - loose.has_before; which < 3 + loose.has_after; ++which)
      loose.points[key][which] = points_[shift + point_at(strand, int64_t{number} + which - 1)];
    if (!across_.empty()) loose.across[key] = {across_[shift + start], across_[shift + start + 1]};
  }
  for (const int set : {0, 1}) {
    if (!uvs_[set].empty()) loose.uvs[set] = {uvs_[set][start], uvs_[set][start + 1]};
  }
  return loose;
}

}  // namespace ferry
