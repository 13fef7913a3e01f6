#include "protocol/wire/ray_record.h"

#include <boost/container/static_vector.hpp>

#include "protocol/wire/sparse_record.h"
#include "render/frame.h"
#include "render/path/impossible_ray.h"
#include "scene/primitives/kinds.h"

namespace ferry {
namespace {

using sparse::high;
using sparse::low;

// A cursor's site travels one higher, so that "none" is zero and its high half is left out.
static_assert(kNoSite + 1 == 0);

// The first two parts of every ray, which are all that it takes to measure one.
enum FirstParts : uint8_t { kIsShadow = 1, kHasInstances = 2 };
// The first part of each record that may follow a ray.
constexpr uint8_t kHasErrandAfter = 1;

[[noreturn, gnu::noinline]] void refuse(const char* complaint) { throw ImpossibleRay(complaint); }

// Runs the checks that a record lists. Those that take a frame are left out if there is none.
struct Judge {
  void operator()(const char* complaint, const auto& test) const {
    if constexpr (requires { test(); }) {
      if (!test()) refuse(complaint);
    } else {
      if (frame != nullptr && !test(*frame)) refuse(complaint);
    }
  }

  const Frame* frame;
};

bool has_group(const LightLabel& label, const Frame& frame) {
  return label.group < frame.core->groups.names().size();
}

bool may_be(Caught caught, const Frame& frame) {
  return frame.catches_shadows && caught < Caught::kCount;
}

bool is_within_depth(const PathRay& path, const Frame& frame) {
  const auto is_within = [&](VertexKind kind) {
    return path.depth(kind) <= depth_limit(frame.shot, kind);
  };
  // A minor vertex may cast a shadow ray that is retraced, though the shot has no bounces.
  return path.role == PathRay::Role::kRetrace ||
         (is_within(VertexKind::kSurface) && is_within(VertexKind::kFibre) &&
          is_within(VertexKind::kCollision));
}

bool is_possible(const WalkState& walk) {
  return walk.step <= WalkState::kMostSteps && walk.length >= 0 &&
         walk.leg <= WalkState::Leg::kReturn && walk.marks < 2 * WalkState::kInOpaqueBody &&
         walk.looks_beyond <= 1 && is_finite(walk.start) && is_finite(walk.start_excess);
}

bool is_somewhere(const Ray& ray) { return is_finite(ray.origin) && is_finite(ray.direction); }
bool is_somewhere(const Pose& pose) {
  return is_finite(pose.to_object) && is_finite(pose.position);
}

// How far a ray has got in its search.
struct Progress {
  static Progress of(const Cursor& cursor, RayRecord::Instances instances) {
    return {cursor.site + 1, cursor.clear,
            instances.hit != nullptr || !instances.errands.empty() || cursor.own_instance != 0};
  }
  Cursor cursor() const { return {site - 1, clear}; }

  constexpr void describe(auto& part, bool is_shadow) {
    part.when(bool{is_shadow});
    part.when(has_instances);
    part.always(low(site));
    part.when(clear != kInfinity, high(clear));
    part.if_set(low(clear));
    part.check_whole("a ray has searched to no distance", [&] { return !std::isnan(clear); });
  }

  Site site = 0;
  float clear = kInfinity;
  bool has_instances = false;
};

// Each `describe` is the one list of a record's fields: see sparse_record.h. A ray is a
// reference when it is read or written, since a copy would cost more than the rest.
//
// A field that has no check may have any value, at worst to the harm of its own pixel, or else it
// names something in the scene. That is checked where it is looked up, by the worker that has it.
template <typename Path = PathRay&>
struct PathRecord {
  using Whole = PathRecord<PathRay>;

  constexpr void describe(auto& part) {
    search.describe(part, false);
    part.always(path.key);
    part.when(path.has_gone_on(), low(path.bounce), path.ray.origin, path.ray.direction,
              path.throughput, path.pdf, path.cone_width, path.cone_spread, path.receiver_normal);
    part.check("a ray is nowhere", [&](const Frame&) { return is_somewhere(path.ray); });
    part.when(has_hit, hit.id, hit.shape, hit.distance, low(hit.site), low(hit.primitive));
    part.check("a ray's hit is at no distance", [&] { return !std::isnan(hit.distance); });
    part.when(is_listed, low(hit.instance));

    part.if_set(high(hit.site), high(hit.primitive), high(hit.instance));
    part.if_set(high(search.site));
    part.if_set(path.ray.excess);
    part.check("a ray is nowhere", [&](const Frame&) { return is_finite(path.ray.excess); });
    part.if_set(path.states.shares, path.states.red);
    part.if_set(path.panes, path.charged_panes, high(path.bounce));
    part.if_set(path.behind);
    part.check("a ray is from nowhere", [&](const Frame&) { return !std::isnan(path.behind); });
    part.if_set(path.role, path.retrace.distance, path.retrace.label.group);
    part.check("a ray is of no known kind", [&] { return path.role < PathRay::Role::kCount; });
    part.check("a ray ends at no distance",
               [&](const Frame&) { return !std::isnan(path.retrace.distance); });
    part.check("a ray's light is of no group that the shot has",
               [&](const Frame& frame) { return has_group(path.retrace.label, frame); });

    part.when(path.retrace.label.is_indirect);
    part.if_set(path.retrace.label.blockers);
    describe_solids<0, 1>(part);
    part.if_set(path.unlinked);
    part.if_set(path.lobe);
    part.check("a ray is of no known kind", [&] { return path.lobe < Sight::kCount; });
    part.when(path.counted_lights.were_sampled);
    part.if_set(path.specular_share);

    part.when(has_hit && (!hit.is_primitive() || hit.primitive_kind != 0), hit.kind,
              hit.primitive_kind);
    part.check("a ray's hit is of no known kind", [&] {
      return hit.kind != Hit::Kind::kNothing && hit.kind <= Hit::Kind::kSky &&
             hit.primitive_kind < Primitives::kCount;
    });
    part.check("a ray has hit a light that the shot lacks", [&](const Frame& frame) {
      return !hit.is_shot_light() || hit.primitive < frame.lights.areas().size();
    });
    part.if_set(path.counted_lights.glass_count, path.counted_lights.first_glass);
    part.if_set(path.counted_lights.more_glass);
    part.if_set(path.fibres);
    part.if_set(path.collisions);
    part.if_set(path.walks);
    part.when(path.walk.step > 0, path.walk);
    part.check("a ray is on a step that no walk takes",
               [&](const Frame&) { return is_possible(path.walk); });
    part.when(path.retrace.label.has_small_credit);
    part.if_set(path.crossings);
    part.when(path.leaves_fibre);
    part.if_set(path.states.others);
    part.if_set(path.retrace.label.within);
    describe_solids<1, 3>(part);
    describe_solids<3, SolidStack::kCapacity>(part);
    part.when(path.is_past_cut);
    part.if_set(path.caught);
    part.check("a ray is of no known kind",
               [&](const Frame& frame) { return may_be(path.caught, frame); });

    part.check_whole("a ray has crossed too many panes", [&] {
      return path.crossings <= kMostCrossings &&
             path.panes + path.minor_vertices() <= min<uint32_t>(path.bounce, PathRay::kMostPanes);
    });
    part.check_whole("a ray has bounced too often",
                     [&](const Frame& frame) { return is_within_depth(path, frame); });
    part.check_whole("a ray has left no object that the shot has", [&](const Frame& frame) {
      return frame.objects.has_classes(path.unlinked, path.counted_lights);
    });
  }

  // The entries of its stack of solids from `kFirst` to before `kEnd`.
  template <size_t kFirst, size_t kEnd>
  constexpr void describe_solids(auto& part) {
    auto& solids = path.solids.solids;
    [&]<size_t... kPlace>(std::index_sequence<kPlace...>) {
      part.when(!solids[kFirst].is_air(), solids[kFirst + kPlace]...);
    }
    (std::make_index_sequence<kEnd - kFirst>());
    part.check("a ray is in no medium that the shot has",
               [&](const Frame& frame) { return frame.objects.solids().is_possible(path.solids); });
  }

  Progress search;
  Path path;
  Hit hit{.kind = Hit::Kind::kPrimitive};
  bool has_hit = false;
  bool is_listed = false;
};

template <typename Shadow = ShadowRay&>
struct ShadowRecord {
  using Whole = ShadowRecord<ShadowRay>;

  constexpr void describe(auto& part) {
    search.describe(part, true);
    part.always(shadow.key, shadow.ray.origin, shadow.ray.direction, shadow.light);
    part.check("a ray is nowhere", [&](const Frame&) { return is_somewhere(shadow.ray); });
    part.when(shadow.distance != kInfinity, shadow.distance);
    part.check("a ray ends at no distance",
               [&](const Frame&) { return !std::isnan(shadow.distance); });
    part.when(shadow.label.is_indirect);
    part.if_set(shadow.label.group);
    part.check("a ray's light is of no group that the shot has",
               [&](const Frame& frame) { return has_group(shadow.label, frame); });

    part.if_set(high(search.site));
    part.if_set(shadow.ray.excess);
    part.check("a ray is nowhere", [&](const Frame&) { return is_finite(shadow.ray.excess); });
    part.if_set(shadow.states.shares, shadow.states.red);
    part.when(shadow.met_sheets);
    part.if_set(shadow.step.lift, shadow.step.length);
    part.check("a ray ends at no distance",
               [&](const Frame&) { return !std::isnan(shadow.step.length); });
    part.if_set(shadow.label.blockers);
    part.when(shadow.label.has_small_credit);
    part.if_set(shadow.cut_threads);
    part.when(shadow.leaves_fibre);
    part.if_set(shadow.states.others);
    part.if_set(shadow.label.within);
    part.if_set(shadow.caught);
    part.check("a ray is of no known kind",
               [&](const Frame& frame) { return may_be(shadow.caught, frame); });
  }

  Progress search;
  Shadow shadow;
};

// It follows a ray that is among the instances of cut prototypes.
struct InstancesRecord {
  using Whole = InstancesRecord;

  constexpr void describe(auto& part) {
    part.when(has_errand_after);
    part.when(has_hit, hit.id, hit.pose);
    part.check("a ray's instance is nowhere", [&](const Frame&) { return is_somewhere(hit.pose); });
    part.when(!hit.bounds.empty(), hit.bounds);
    part.if_set(hit.excess);
    part.when(hit.place != CarriedInstance::kCut, hit.place);
    part.if_set(own_instance);
    part.if_set(hit.flow);
  }

  bool has_errand_after = false;
  bool has_hit = false;
  uint64_t own_instance = 0;
  CarriedInstance hit{};
};

struct ErrandRecord {
  using Whole = ErrandRecord;

  constexpr void describe(auto& part) {
    CarriedInstance& instance = errand.instance;
    part.when(has_errand_after);
    part.always(errand.site, errand.entry);
    part.when(errand.clear != kInfinity, errand.clear);
    part.check_whole("a ray has an errand at no distance",
                     [&] { return !std::isnan(errand.entry) && !std::isnan(errand.clear); });
    part.when(errand.place != Errand::kWholeSite, errand.place);
    part.when(errand.depth > 0, errand.depth, instance.id, instance.pose);
    // The receiver works the interval out from the bounds, if there are any.
    part.when(!instance.bounds.empty(), instance.bounds);
    part.when(errand.depth > 0 && instance.bounds.empty(), errand.inside);
    part.if_set(instance.excess);
    part.if_set(instance.flow);
  }

  bool has_errand_after = false;
  Errand errand;
};

// A list of fields is for reading too, but nothing that writes or hashes them changes any.
template <typename Record>
Record& to_list(const Record& ray) {
  return const_cast<Record&>(ray);
}

void write_instances(Bytes& out, const Cursor& cursor, RayRecord::Instances instances) {
  InstancesRecord record{!instances.errands.empty(), instances.hit != nullptr, cursor.own_instance};
  if (record.has_hit) record.hit = *instances.hit;
  sparse::write(out, record);
  for (const Errand& errand : instances.errands) {
    ErrandRecord next{&errand != &instances.errands.back(), errand};
    sparse::write(out, next);
  }
}

void read_instances(ByteReader& reader, const Judge& judge, CarriedInstances& carried,
                    Cursor& cursor, Hit& hit) {
  InstancesRecord record;
  sparse::read(reader, record, judge);
  if (record.has_hit) {
    hit.instance = carried.add(record.hit);
    hit.placement = Hit::Placement::kCarried;
  }
  cursor.own_instance = record.own_instance;
  if (!record.has_errand_after) return;
  boost::container::static_vector<Errand, Errand::kMost> errands;
  for (bool has_more = true; has_more;) {
    ErrandRecord next;
    sparse::read(reader, next, judge);
    if (errands.size() == Errand::kMost) throw ImpossibleRay("a ray has too many errands");
    errands.push_back(next.errand);
    has_more = next.has_errand_after;
  }
  cursor.errands = carried.add({errands.data(), errands.size()});
}

size_t measure_one(ByteView records) {
  size_t size = (records[0] & kIsShadow) != 0 ? sparse::kSizesOf<ShadowRecord<>>.measure(records)
                                              : sparse::kSizesOf<PathRecord<>>.measure(records);
  if ((records[0] & kHasInstances) == 0) return size;
  size_t last = size;
  size += sparse::kSizesOf<InstancesRecord>.measure(records.subspan(size));
  while ((records[last] & kHasErrandAfter) != 0) {
    last = size;
    size += sparse::kSizesOf<ErrandRecord>.measure(records.subspan(size));
  }
  return size;
}

}  // namespace

void RayRecord::write(Bytes& out, const PathRay& path, const Hit& hit, Cursor cursor,
                      Instances instances) {
  PathRecord<> record{Progress::of(cursor, instances), to_list(path), hit,
                      hit.kind != Hit::Kind::kNothing, hit.placement == Hit::Placement::kListed};
  // The number of a carried instance means nothing to another tracer.
  if (!record.is_listed) record.hit.instance = 0;
  sparse::write(out, record);
  if (record.search.has_instances) write_instances(out, cursor, instances);
}

void RayRecord::write(Bytes& out, const ShadowRay& shadow, Cursor cursor, Instances instances) {
  ShadowRecord<> record{Progress::of(cursor, instances), to_list(shadow)};
  sparse::write(out, record);
  if (record.search.has_instances) write_instances(out, cursor, instances);
}

bool RayRecord::is_shadow(const ByteReader& reader) {
  return !reader.empty() && (reader.rest()[0] & kIsShadow) != 0;
}

Cursor RayRecord::read(ByteReader& reader, PathRay& path, Hit& hit, CarriedInstances& carried,
                       const Frame* frame) {
  FERRY_ASSERT(!is_shadow(reader));
  path = {};
  PathRecord<> record{.path = path};
  const Judge judge{frame};
  sparse::read(reader, record, judge);
  hit = record.has_hit ? record.hit : Hit{};
  if (record.is_listed) hit.placement = Hit::Placement::kListed;
  Cursor cursor = record.search.cursor();
  if (record.search.has_instances) read_instances(reader, judge, carried, cursor, hit);
  return cursor;
}

Cursor RayRecord::read(ByteReader& reader, ShadowRay& shadow, CarriedInstances& carried,
                       const Frame* frame) {
  FERRY_ASSERT(is_shadow(reader));
  shadow = {.distance = kInfinity};
  ShadowRecord<> record{.shadow = shadow};
  const Judge judge{frame};
  sparse::read(reader, record, judge);
  Cursor cursor = record.search.cursor();
  if (Hit none; record.search.has_instances) read_instances(reader, judge, carried, cursor, none);
  return cursor;
}

[[gnu::flatten]] void RayRecord::write_path(Bytes& out, const PathRay& path) {
  PathRecord<> record{.path = to_list(path)};
  sparse::write(out, record);
}

[[gnu::flatten]] void RayRecord::read_path(ByteView own_record, PathRay& blank) {
  ByteReader reader(own_record);
  PathRecord<> record{.path = blank};
  sparse::read(reader, record, [](const char*, const auto&) {});
}

[[gnu::flatten]] uint64_t RayRecord::fingerprint(const PathRay& path) {
  PathRecord<> record{.path = to_list(path)};
  return sparse::hash(record);
}

[[gnu::flatten]] uint64_t RayRecord::fingerprint(const ShadowRay& shadow) {
  ShadowRecord<ShadowRay> record{.shadow = shadow};
  record.shadow.light = {};
  record.shadow.states = {};
  record.shadow.label.group = 0;
  record.shadow.met_sheets = false;
  return sparse::hash(record);
}

uint64_t RayRecord::layout() {
  return hash_of(sparse::layout_of<PathRecord<>>(), sparse::layout_of<ShadowRecord<>>(),
                 sparse::layout_of<InstancesRecord>(), sparse::layout_of<ErrandRecord>());
}

RayRecord::Extent RayRecord::measure(ByteView records, size_t bytes) {
  Extent extent;
  for (; extent.bytes < min(bytes, records.size()); ++extent.rays)
    extent.bytes += measure_one(records.subspan(extent.bytes));
  return extent;
}

}  // namespace ferry
