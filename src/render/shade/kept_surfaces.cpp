#include "render/shade/kept_surfaces.h"

#include <cstring>
#include <numeric>

#include "base/system/activity.h"
#include "render/shade/shade_packets.h"
#include "shading/bsdf/hair_lobe.h"

namespace ferry {
namespace {

// These records have no padding. A Place is kept whole, and of the others only the words that
// differ from the defaults.
struct Place {
  Vec3d position;
  Vec3f normal;
  float clearance;
  Vec3f shading_normal;
  float bulge;
};

struct Details {
  enum Flag : uint8_t {
    kThin = 1,
    kBumped = 2,
    kSmoothlyCoated = 4,
    kPane = 8,
    kHasExtras = 16,
    kStrip = 32,
    kHasHitDetails = 64,  // They follow this record.
  };

  NameKey object = 0;
  uint16_t flags = 0;
  Solid solid{};
  float retreat = 0;
  Vec3f coat_normal{};
  Vec2f motion{};
};

struct Extras {
  SurfaceExtras parameters;
  Vec3f tangent{};
  Vec3f round_normal{};
};

constexpr size_t kWordsInAGroup = 32;
constexpr size_t kMostBytes = sizeof(Place) + 2 * (sizeof(Details) + sizeof(HitDetails) +
                                                   sizeof(SurfaceParameters) + sizeof(Extras));

uint32_t word_of(const void* words, size_t index) {
  uint32_t word;
  std::memcpy(&word, static_cast<const uint8_t*>(words) + 4 * index, 4);
  return word;
}

// Each group of words is a mask of those that differ, and then those.
template <PlainData Record>
uint8_t* put_changes(const Record& record, uint8_t* next) {
  static_assert(sizeof(Record) % 4 == 0);
  static constexpr Record kUsual{};
  constexpr size_t kWords = sizeof(Record) / 4;
  for (size_t first = 0; first < kWords; first += kWordsInAGroup) {
    uint8_t* const head = std::exchange(next, next + 4);
    const size_t end = min(first + kWordsInAGroup, kWords);
    uint32_t changed = 0;
#pragma GCC unroll 32
    for (size_t i = first; i < end; ++i) {
      const uint32_t word = word_of(&record, i);
      const uint32_t differs = word != word_of(&kUsual, i) ? 1 : 0;
      std::memcpy(next, &word, 4);
      next += size_t{4} * differs;
      changed |= differs << (i - first);
    }
    std::memcpy(head, &changed, 4);
  }
  return next;
}

template <PlainData Record>
const uint8_t* get_changes(Record& record, const uint8_t* next) {
  record = {};
  for (size_t first = 0; first < sizeof(Record) / 4; first += kWordsInAGroup) {
    uint32_t changed = word_of(next, 0);
    for (next += 4; changed != 0; changed &= changed - 1, next += 4)
      std::memcpy(reinterpret_cast<char*>(&record) + 4 * (first + std::countr_zero(changed)), next,
                  4);
  }
  return next;
}

Details details_of(const KeptSurfaces::Eight& from, int lane) {
  const TexturedSurfaces& surfaces = from.surfaces;
  Details details{.solid = surfaces.solids.inside[lane], .retreat = from.point.retreat[lane]};
  const auto flag = [&](uint16_t bit, bool is_so) { details.flags |= is_so ? bit : 0; };
  flag(Details::kThin, from.point.is_thin);
  flag(Details::kBumped, surfaces.bumped[lane]);
  flag(Details::kSmoothlyCoated, surfaces.smoothly_coated[lane]);
  flag(Details::kPane, surfaces.panes[lane]);
  flag(Details::kStrip, surfaces.strips[lane]);
  flag(Details::kHasExtras, surfaces.extras && (*surfaces.extras)[lane] != SurfaceExtras{});
  if (surfaces.smoothly_coated[lane]) details.coat_normal = in_lane(surfaces.coat_normal, lane);
  return details;
}

// A packet's points are all thin, or none is.
bool is_thin(const uint8_t* kept) {
  Details details;
  get_changes(details, kept + sizeof(Place));
  return (details.flags & Details::kThin) != 0;
}

HitDetails hit_details_in(const uint8_t* kept) {
  Details details;
  const uint8_t* next = get_changes(details, kept + sizeof(Place));
  HitDetails of_hit;
  if ((details.flags & Details::kHasHitDetails) != 0) get_changes(of_hit, next);
  return of_hit;
}

void restore_extras(const PerLane<const uint8_t*>& kept, Mask lanes, TexturedSurfaces& surfaces) {
  PerLane<Extras> extras;
  for (const int lane : lanes) get_changes(extras[lane], kept[lane]);
  std::ranges::transform(extras, surfaces.extras.emplace().begin(), &Extras::parameters);
  surfaces.tangent = gather(extras, &Extras::tangent);
  surfaces.round_normal = gather(extras, &Extras::round_normal);
}

}  // namespace

void KeptSurfaces::add(const Packet& packet, Mask lanes, const Eight& from, bool needs_objects) {
  if (const size_t most = size_ + kLaneCount * kMostBytes; most > bytes_.size())
    bytes_.resize(most);
  const auto& [point, surfaces, objects] = from;
  PerLane<Place> places;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    places[lane] = {in_lane(point.position, lane), in_lane(point.normal, lane),
                    point.clearance[lane], in_lane(surfaces.normal, lane), surfaces.bulge[lane]};
  }
  for (const int lane : lanes) {
    Details details = details_of(from, lane);
    const std::optional<FirstHit>& first_hit = packet.result(lane).first_hit;
    if (first_hit) details.motion = first_hit->motion;
    if (first_hit || needs_objects) details.object = objects[lane];
    const bool has_hit_details = first_hit && first_hit->details.material != 0;
    if (has_hit_details) details.flags |= Details::kHasHitDetails;

    uint8_t* const start = &bytes_[size_];
    std::memcpy(start, &places[lane], sizeof(Place));
    uint8_t* end = put_changes(details, start + sizeof(Place));
    if (has_hit_details) end = put_changes(first_hit->details, end);
    end = put_changes(surfaces.parameters[lane], end);
    if (surfaces.extras && (details.flags & Details::kHasExtras) != 0) {
      Extras extras{(*surfaces.extras)[lane], in_lane(surfaces.tangent, lane)};
      if (extras.parameters.hair != 0) extras.round_normal = in_lane(surfaces.round_normal, lane);
      end = put_changes(extras, end);
    }
    packet.landings[lane]->kept = {size_, end - start};
    size_ += end - start;
  }
}

PerLane<Vec2f> KeptSurfaces::restore(const PerLane<const uint8_t*>& kept, Eight& to) {
  TexturedSurfaces& surfaces = to.surfaces;
  PerLane<Place> places;
  PerLane<Details> details;
  PerLane<const uint8_t*> rest;
  PerLane<Vec2f> motions;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    std::memcpy(&places[lane], kept[lane], sizeof(Place));
    rest[lane] = get_changes(details[lane], kept[lane] + sizeof(Place));
    if ((details[lane].flags & Details::kHasHitDetails) != 0) [[unlikely]] {
      HitDetails passed;
      rest[lane] = get_changes(passed, rest[lane]);
    }
    rest[lane] = get_changes(surfaces.parameters[lane], rest[lane]);
  }
  surfaces.solids = {};
  for (int lane = 0; lane < kLaneCount; ++lane) {
    surfaces.solids.inside[lane] = details[lane].solid;
    to.objects[lane] = details[lane].object;
    motions[lane] = details[lane].motion;
  }
  const Words flags = gather(details, &Details::flags);
  const auto with = [&](uint32_t flag) { return (flags & flag) == flag; };
  to.point = {gather(places, &Place::position), gather(places, &Place::normal),
              gather(places, &Place::clearance), gather(details, &Details::retreat),
              any(with(Details::kThin))};
  surfaces.normal = gather(places, &Place::shading_normal);
  surfaces.bulge = gather(places, &Place::bulge);
  surfaces.bumped = with(Details::kBumped);
  surfaces.smoothly_coated = with(Details::kSmoothlyCoated);
  surfaces.panes = with(Details::kPane);
  surfaces.strips = with(Details::kStrip);
  if (any(surfaces.smoothly_coated)) surfaces.coat_normal = gather(details, &Details::coat_normal);
  surfaces.extras.reset();
  if (const Mask lanes = with(Details::kHasExtras); any(lanes))
    restore_extras(rest, lanes, surfaces);
  return motions;
}

void Shader::relight(std::span<const RayEnd> ends, std::span<const uint8_t* const> kept,
                     const Taker& take) {
  const ScopedActivity doing(Activity::kShading);
  kept_ = nullptr;
  samples_bsdfs_ = false;
  std::vector<uint32_t>& places = by_stage_[kPrimitive];
  places.resize(ends.size());
  std::iota(places.begin(), places.end(), 0);
  const auto relight_batch = [&](std::span<Landing* const> batch) {
    in_batches(batch, kLaneCount, [&](std::span<Landing* const> some) {
      Packet packet(frame_, some);
      PerLane<const uint8_t*> own;
      for (int lane = 0; lane < kLaneCount; ++lane) own[lane] = kept[packet.landings[lane]->place];
      through_media(packet, [&] { relight(packet, own); });
    });
  };
  const auto thin =
      std::partition(places.begin(), places.end(), [&](uint32_t i) { return !is_thin(kept[i]); });
  land(ends, {places.begin(), thin}, take, relight_batch);
  land(ends, {thin, places.end()}, take, relight_batch);
}

void Shader::relight(Packet& packet, const PerLane<const uint8_t*>& kept) {
  SurfacePoints point;
  KeptSurfaces::Eight eight{point, surfaces_};
  const PerLane<Vec2f> motions = KeptSurfaces::restore(kept, eight);
  if (const Mask hair = surfaces_.extras ? is_hair(*surfaces_.extras) : false; any(hair))
    packet.make_minor(frame_, hair, VertexKind::kFibre);
  scatter(packet, false, point, {}, eight.objects);
  if (!frame_.shot.aovs.has_motion() && !frame_.details.any) return;
  for (const int lane : packet.live) {
    std::optional<FirstHit>& hit = packet.result(lane).first_hit;
    if (!hit) continue;
    hit->motion = motions[lane];
    if (frame_.details.any) hit->details = hit_details_in(kept[lane]);
  }
}

}  // namespace ferry
