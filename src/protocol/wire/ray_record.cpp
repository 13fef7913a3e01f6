#include "protocol/wire/ray_record.h"

#include "render/path/impossible_ray.h"

namespace ferry {
namespace {

enum Tag : uint8_t {
  kWide = 1,
  kHasEnd = 2,  // The record has a path's hit, or a shadow ray's distance.
  kHasClear = 4,
  kFromCamera = 8,
  kHasGroup = 8,  // The record has a shadow ray's light group.
  kShadow = 16,
  kHasPassed = 32,
  kHasTrailer = 64,
  kHasPanes = 128,  // The record says how many panes a path has crossed.
};

// The first byte of a trailer.
enum TrailerTag : uint8_t {
  kCrossingCount = 7,
  kIsFine = 8,  // The ray, and each instance that it carries, has an excess.
  kHasHitInstance = 16,
  kHasRest = 32,
  kHasOwnInstance = 64,
  kHasExtras = 128,
};
static_assert(PendingInstances::kMaxCrossings <= kCrossingCount);
constexpr size_t kInstanceBytes = offsetof(CarriedInstance, pose) + sizeof(Pose);
constexpr size_t kRayBytes = offsetof(Ray, excess);

size_t instance_bytes(uint8_t trailer) {
  static_assert(offsetof(CarriedInstance, excess) == kInstanceBytes);
  return kInstanceBytes + ((trailer & kIsFine) != 0 ? sizeof(CarriedInstance::excess) : 0);
}

using ExtraWords = std::array<uint16_t, sizeof(RayExtras) / 2>;
using WordSet = uint16_t;  // A bit for each of those words that is sent.
static_assert(sizeof(RayExtras) / 2 <= 8 * sizeof(WordSet));

WordSet words_in_use(const ExtraWords& words) {
  if (words == ExtraWords{}) return 0;
  WordSet set = 0;
  for (size_t i = 0; i < words.size(); ++i) set |= static_cast<int>(words[i] != 0) << i;
  return set;
}

// A path's state runs from its throughput to the end of PathRay.
constexpr size_t kStateOffset = offsetof(PathRay, throughput);
constexpr size_t kStateBytes = offsetof(PathRay, panes) - kStateOffset;
static_assert(kMaxBounces <= 0xff);

// Returns zero if no record has such a tag. Of a trailer, only the first byte is counted.
constexpr size_t size_of(uint8_t tag) {
  const bool has_panes = (tag & kHasPanes) != 0;
  if (has_panes && (tag & (kShadow | kFromCamera)) != 0) return 0;
  if ((tag & (kHasPassed | kHasClear)) == kHasPassed) return 0;
  const size_t number = (tag & kWide) != 0 ? 4 : 2;
  const size_t common = 1 + number + ((tag & kHasClear) != 0 ? 2 : 0) +
                        ((tag & kHasPassed) != 0 ? 4 : 0) + ((tag & kHasTrailer) != 0 ? 1 : 0) +
                        sizeof(Pixel);
  const bool has_end = (tag & kHasEnd) != 0;
  if ((tag & kShadow) != 0)
    return common + kRayBytes + sizeof(Rgb) + (has_end ? 4 : 0) + ((tag & kHasGroup) != 0 ? 1 : 0);
  return common + sizeof(PathRay::sample) +
         ((tag & kFromCamera) != 0 ? 0 : kRayBytes + 1 + kStateBytes) +
         (has_panes ? sizeof(PathRay::panes) : 0) +
         (has_end ? sizeof(TriangleId) + sizeof(Hit::shape) + 4 + 3 * number : 0);
}

constexpr auto kSizes = [] {
  std::array<uint8_t, 256> sizes{};
  for (size_t tag = 0; tag < sizes.size(); ++tag) sizes[tag] = size_of(static_cast<uint8_t>(tag));
  return sizes;
}();

// Returns the size of a trailer, less its first byte.
size_t size_of_trailer(uint8_t tag, WordSet extras) {
  const size_t crossings = tag & kCrossingCount;
  if (crossings > PendingInstances::kMaxCrossings)
    throw BadInput("a ray's instances are of no known kind");
  if ((tag & kHasExtras) != 0 && extras >> std::tuple_size_v<ExtraWords> != 0)
    throw BadInput("a ray's extras are of no known kind");
  return ((tag & kHasExtras) != 0 ? sizeof(WordSet) + 2 * std::popcount(extras) : 0) +
         ((tag & kIsFine) != 0 ? sizeof(Ray::excess) : 0) +
         ((tag & kHasHitInstance) != 0 ? instance_bytes(tag) : 0) +
         ((tag & kHasOwnInstance) != 0 ? sizeof(uint64_t) : 0) +
         ((tag & kHasRest) != 0 ? sizeof(InstanceCursor) : 0) +
         crossings * (instance_bytes(tag) + sizeof(Crossing::part) + sizeof(Crossing::entry));
}

size_t checked_size(ByteView records) {
  if (records.empty() || kSizes[records[0]] == 0) throw BadInput("a ray is of no known kind");
  size_t size = kSizes[records[0]];
  if ((records[0] & kHasTrailer) != 0 && size <= records.size()) {
    WordSet extras = 0;
    if (size + sizeof(extras) <= records.size())
      std::memcpy(&extras, &records[size], sizeof(extras));
    size += size_of_trailer(records[size - 1], extras);
  }
  if (size > records.size()) throw BadInput("a ray is cut short");
  return size;
}

// Numbers travel one higher, so that "none" is zero and fits in two bytes.
template <typename... Numbers>
uint8_t width_for(Numbers... numbers) {
  static_assert(kNoSite + 1 == 0 && Hit::kNone + 1 == 0);
  return ((numbers + 1) | ...) > 0xffff ? kWide : 0;
}

uint8_t tag_for(Cursor cursor) {
  if (cursor.site == kNoSite || cursor.clear == kInfinity) return 0;
  return kHasClear | (cursor.passed > 0 ? kHasPassed : 0);
}

// Returns zero if the ray needs no trailer.
uint8_t trailer_tag_for(const Ray& ray, const Cursor& cursor, RayRecord::Instances instances,
                        WordSet extras) {
  const PendingInstances* pending = instances.pending;
  const uint8_t parts = (instances.hit != nullptr ? kHasHitInstance : 0) |
                        (cursor.own_instance != 0 ? kHasOwnInstance : 0) |
                        (extras != 0 ? kHasExtras : 0) | (is_fine(ray) ? kIsFine : 0);
  if (pending == nullptr) return parts;
  return parts | pending->count | (pending->rest.place != InstanceCursor::kEnd ? kHasRest : 0);
}

// Packer and Unpacker move through a record whose size is already checked, and so check
// nothing.
class Packer {
 public:
  Packer(Bytes& out, int tag, const Ray& ray, const Cursor& cursor, RayRecord::Instances instances,
         const RayExtras& extras)
      : is_wide_((tag & kWide) != 0),
        instances_(instances),
        extras_(std::bit_cast<ExtraWords>(extras)),
        extras_in_use_(words_in_use(extras_)),
        trailer_(trailer_tag_for(ray, cursor, instances, extras_in_use_)) {
    if (trailer_ != 0) tag |= kHasTrailer;
    const size_t size = kSizes[tag] + size_of_trailer(trailer_, extras_in_use_);
    out.resize(out.size() + size);
    next_ = out.data() + out.size() - size;
    put(static_cast<uint8_t>(tag));
  }

  void put(const void* data, size_t size) {
    std::memcpy(next_, data, size);
    next_ += size;
  }
  void put(const PlainData auto& field) { put(&field, sizeof(field)); }
  void put_number(uint32_t number) {
    if (is_wide_) {
      put(number + 1);
    } else {
      put(static_cast<uint16_t>(number + 1));
    }
  }
  void put_cursor(Cursor cursor) {
    put_number(cursor.site);
    if (tag_for(cursor) != 0)
      put(static_cast<uint16_t>(std::bit_cast<uint32_t>(cursor.clear) >> 16));
    if ((tag_for(cursor) & kHasPassed) != 0) put(cursor.passed);
  }
  void put_trailer(const Ray& ray, const Cursor& cursor) {
    if (trailer_ == 0) return;
    put(trailer_);
    if ((trailer_ & kHasExtras) != 0) put(extras_in_use_);
    for (const int word : Bits(extras_in_use_)) put(extras_[word]);
    if ((trailer_ & kIsFine) != 0) put(ray.excess);
    if ((trailer_ & kHasHitInstance) != 0) put(instances_.hit, instance_bytes(trailer_));
    if ((trailer_ & kHasOwnInstance) != 0) put(cursor.own_instance);
    if ((trailer_ & kHasRest) != 0) put(instances_.pending->rest);
    for (int i = 0; i < (trailer_ & kCrossingCount); ++i) {
      const Crossing& crossing = instances_.pending->slots[i];
      put(&crossing.instance, instance_bytes(trailer_));
      put(crossing.part);
      put(crossing.entry);
    }
  }

 private:
  const bool is_wide_;
  const RayRecord::Instances instances_;
  const ExtraWords extras_;
  const WordSet extras_in_use_;
  const uint8_t trailer_;
  uint8_t* next_;
};

class Unpacker {
 public:
  explicit Unpacker(ByteReader& reader)
      : next_(reader.take(checked_size(reader.rest())).data()), tag_(*next_++) {}

  bool has(Tag part) const { return (tag_ & part) != 0; }
  void get(void* data, size_t size) {
    std::memcpy(data, next_, size);
    next_ += size;
  }
  template <PlainData T>
  T get() {
    T field;
    get(&field, sizeof(field));
    return field;
  }
  uint32_t get_number() { return (has(kWide) ? get<uint32_t>() : get<uint16_t>()) - 1; }
  Cursor get_cursor() {
    const Site site = get_number();
    return {site,
            has(kHasClear) ? std::bit_cast<float>(uint32_t{get<uint16_t>()} << 16) : kInfinity,
            has(kHasPassed) ? get<float>() : 0};
  }
  void get_trailer(CarriedInstances& carried, Cursor& cursor, uint32_t& hit_instance, Ray& ray,
                   RayExtras& extras) {
    if (!has(kHasTrailer)) return;
    const auto trailer = get<uint8_t>();
    if ((trailer & kHasExtras) != 0) extras = get_extras();
    if ((trailer & kIsFine) != 0) ray.excess = get<Vec3f>();
    if ((trailer & kHasHitInstance) != 0) hit_instance = carried.add(get_instance(trailer));
    if ((trailer & kHasOwnInstance) != 0) cursor.own_instance = get<uint64_t>();
    if ((trailer & (kHasRest | kCrossingCount)) == 0) return;
    PendingInstances pending;
    if ((trailer & kHasRest) != 0) pending.rest = get<InstanceCursor>();
    pending.count = trailer & kCrossingCount;
    for (uint32_t i = 0; i < pending.count; ++i)
      pending.slots[i] = {get_instance(trailer), get<Site>(), get<float>()};
    cursor.instances = carried.add(pending);
  }
  Ray get_ray() { return {get<Vec3f>(), get<Vec3f>()}; }
  RayExtras get_extras() {
    ExtraWords words{};
    for (const int word : Bits(get<WordSet>())) words.at(word) = get<uint16_t>();
    return std::bit_cast<RayExtras>(words);
  }
  CarriedInstance get_instance(uint8_t trailer) {
    CarriedInstance instance;
    get(&instance, instance_bytes(trailer));
    return instance;
  }

 private:
  const uint8_t* next_;
  const uint8_t tag_;
};

}  // namespace

void RayRecord::write(Bytes& out, const PathRay& path, const Hit& hit, Cursor cursor,
                      Instances instances) {
  const bool has_hit = hit.site != kNoSite;
  const bool has_panes = path.bounce > 0 && path.panes != 0;
  // The number of a carried instance means nothing to another tracer.
  const uint32_t instance = instances.hit != nullptr ? Hit::kNone : hit.instance;
  Packer record(out,
                tag_for(cursor) | width_for(cursor.site, hit.site, hit.triangle, instance) |
                    (has_hit ? kHasEnd : 0) | (path.bounce == 0 ? kFromCamera : 0) |
                    (has_panes ? kHasPanes : 0),
                path.ray, cursor, instances, path.extras);
  record.put_cursor(cursor);
  record.put(path.pixel);
  record.put(path.sample);
  if (path.bounce > 0) {
    record.put(&path.ray, kRayBytes);
    record.put(static_cast<uint8_t>(path.scatterings()));
    record.put(reinterpret_cast<const uint8_t*>(&path) + kStateOffset, kStateBytes);
  }
  if (has_panes) record.put(path.panes);
  if (has_hit) {
    record.put(hit.id);
    record.put(hit.shape);
    record.put(hit.distance);
    for (const uint32_t number : {hit.site, hit.triangle, instance}) record.put_number(number);
  }
  record.put_trailer(path.ray, cursor);
}

void RayRecord::write(Bytes& out, const ShadowRay& shadow, Cursor cursor, Instances instances) {
  const bool ends = shadow.distance != kInfinity;
  Packer record(out,
                kShadow | tag_for(cursor) | width_for(cursor.site) | (ends ? kHasEnd : 0) |
                    (shadow.light.group != 0 ? kHasGroup : 0),
                shadow.ray, cursor, instances, shadow.extras);
  record.put_cursor(cursor);
  record.put(shadow.pixel);
  record.put(&shadow.ray, kRayBytes);
  record.put(shadow.light.color);
  if (shadow.light.group != 0) record.put(shadow.light.group);
  if (ends) record.put(shadow.distance);
  record.put_trailer(shadow.ray, cursor);
}

bool RayRecord::is_shadow(const ByteReader& reader) {
  return !reader.empty() && (reader.rest()[0] & kShadow) != 0;
}

Cursor RayRecord::read(ByteReader& reader, PathRay& path, Hit& hit, CarriedInstances& carried) {
  FERRY_ASSERT(!is_shadow(reader));
  Unpacker record(reader);
  Cursor cursor = record.get_cursor();
  path = {};
  path.pixel = record.get<Pixel>();
  path.sample = record.get<uint16_t>();
  if (!record.has(kFromCamera)) {
    path.ray = record.get_ray();
    path.bounce = record.get<uint8_t>();
    record.get(reinterpret_cast<uint8_t*>(&path) + kStateOffset, kStateBytes);
  }
  if (record.has(kHasPanes)) path.panes = record.get<uint16_t>();
  if (path.panes > PathRay::kMostPanes) throw ImpossibleRay("a ray has crossed too many panes");
  path.bounce += path.panes;
  hit = {};
  if (record.has(kHasEnd)) {
    hit.id = record.get<TriangleId>();
    hit.shape = record.get<uint32_t>();
    hit.distance = record.get<float>();
    for (uint32_t* number : {&hit.site, &hit.triangle, &hit.instance})
      *number = record.get_number();
  }
  record.get_trailer(carried, cursor, hit.instance, path.ray, path.extras);
  return cursor;
}

Cursor RayRecord::read(ByteReader& reader, ShadowRay& shadow, CarriedInstances& carried) {
  FERRY_ASSERT(is_shadow(reader));
  Unpacker record(reader);
  Cursor cursor = record.get_cursor();
  shadow.pixel = record.get<Pixel>();
  shadow.ray = record.get_ray();
  shadow.light.color = record.get<Rgb>();
  shadow.light.group = record.has(kHasGroup) ? record.get<LightGroup>() : 0;
  shadow.distance = record.has(kHasEnd) ? record.get<float>() : kInfinity;
  uint32_t no_hit = 0;
  shadow.extras = {};
  record.get_trailer(carried, cursor, no_hit, shadow.ray, shadow.extras);
  return cursor;
}

RayRecord::Extent RayRecord::measure(ByteView records, size_t bytes) {
  Extent extent;
  for (; extent.bytes < min(bytes, records.size()); ++extent.rays)
    extent.bytes += checked_size(records.subspan(extent.bytes));
  return extent;
}

}  // namespace ferry
