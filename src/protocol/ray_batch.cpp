#include "protocol/ray_batch.h"

#include <utility>

#include "base/activity.h"

namespace ferry {
namespace {

enum class Tag : uint8_t { kPath, kPathWithHit, kShadow };

constexpr size_t kPathBytes = offsetof(PathRay, unused);
constexpr size_t kHitBytes = offsetof(Hit, triangle);
constexpr size_t kLengthOffset = Run::kHeaderBytes - sizeof(uint32_t);

// A pixel's record is its place in the tile, with its number of sums above that, and then the sums.
constexpr int kPlaceBits = 10;
static_assert(kTileSide * kTileSide == 1 << kPlaceBits);

}  // namespace

Run Run::read(ByteReader& reader) {
  Run run;
  run.ticket = reader.get<Ticket>();
  run.kind = reader.get<RunKind>();
  run.records = reader.take(reader.get<uint32_t>());
  return run;
}

void RunWriter::add(const Run& run) {
  ByteReader last(ByteView(bytes_).subspan(last_header_));
  if (last.empty() || last.get<Ticket>() != run.ticket || last.get<RunKind>() != run.kind) {
    last_header_ = bytes_.size();
    put(bytes_, run.ticket);
    put(bytes_, run.kind);
    put(bytes_, uint32_t{0});
  }
  append(bytes_, run.records);
  const auto length = static_cast<uint32_t>(bytes_.size() - last_header_ - Run::kHeaderBytes);
  std::memcpy(&bytes_[last_header_ + kLengthOffset], &length, sizeof(length));
}

Bytes RunWriter::take() {
  last_header_ = 0;
  return std::exchange(bytes_, {});
}

void TravellingRay::write(Bytes& out, const PathRay& path, const Hit& hit, Site cursor) {
  const Doing doing(Activity::kForwarding);
  const bool has_hit = hit.site != kNoSite;
  put(out, has_hit ? Tag::kPathWithHit : Tag::kPath);
  put(out, cursor);
  put(out, path, kPathBytes);
  if (has_hit) put(out, hit, kHitBytes);
}

void TravellingRay::write(Bytes& out, const ShadowRay& shadow, Site cursor) {
  const Doing doing(Activity::kForwarding);
  put(out, Tag::kShadow);
  put(out, cursor);
  put(out, shadow);
}

TravellingRay TravellingRay::read(ByteReader& reader) {
  const Doing doing(Activity::kForwarding);
  TravellingRay ray;
  const Tag tag = reader.get<Tag>();
  if (tag > Tag::kShadow) throw BadInput("a ray is of no known kind");
  ray.cursor = reader.get<Site>();
  ray.is_shadow = tag == Tag::kShadow;
  if (ray.is_shadow) {
    ray.shadow = reader.get<ShadowRay>();
  } else {
    ray.path = reader.get<PathRay>(kPathBytes);
    if (tag == Tag::kPathWithHit) ray.hit = reader.get<Hit>(kHitBytes);
  }
  return ray;
}

size_t TravellingRay::whole_records(ByteView records, size_t limit) {
  if (records.size() <= limit) return records.size();
  for (size_t size = 0;;) {
    const auto tag = static_cast<Tag>(records[size]);
    const size_t body = tag == Tag::kShadow
                            ? sizeof(ShadowRay)
                            : kPathBytes + (tag == Tag::kPathWithHit ? kHitBytes : 0);
    const size_t next = size + sizeof(Tag) + sizeof(Site) + body;
    if (next > limit) return size;
    size = next;
  }
}

ResultMerger::ResultMerger(const Shot& shot)
    : window_(shot.window()),
      layout_(shot.aovs),
      sums_(size_t{layout_.channel_count()} << kPlaceBits),
      channels_(1 << kPlaceBits) {}

uint16_t ResultMerger::touch(Pixel pixel, uint8_t channels) {
  const auto place = static_cast<uint16_t>((pixel.y - window_.y0) % kTileSide * kTileSide +
                                           (pixel.x - window_.x0) % kTileSide);
  if (channels_[place] == 0) touched_.push_back(place);
  channels_[place] = max(channels_[place], channels);
  return place;
}

void ResultMerger::add_light(Pixel pixel, Rgb light) {
  const Doing doing(Activity::kFilm);
  if (light == Rgb{}) return;
  const size_t place = touch(pixel, FilmLayout::kLightChannels);
  FilmLayout::add_light(light, &sums_[place * layout_.channel_count()]);
}

void ResultMerger::add_first_hit(Pixel pixel, const FirstHit& hit) {
  const Doing doing(Activity::kFilm);
  const size_t place = touch(pixel, static_cast<uint8_t>(layout_.channel_count()));
  layout_.add_first_hit(hit, &sums_[place * layout_.channel_count()]);
}

Bytes ResultMerger::take() {
  const Doing doing(Activity::kFilm);
  Bytes records;
  if (credit_ == 0 && touched_.empty()) return records;
  put(records, std::exchange(credit_, 0));
  put(records, static_cast<uint16_t>(touched_.size()));
  for (const size_t place : touched_) {
    const size_t channels = std::exchange(channels_[place], 0);
    put(records, static_cast<uint16_t>(place | channels << kPlaceBits));
    Sum* sums = &sums_[place * layout_.channel_count()];
    for (size_t i = 0; i < channels; ++i) put_sum(records, std::exchange(sums[i], 0));
  }
  touched_.clear();
  return records;
}

uint64_t add_results(ByteView records, uint32_t top, TileSums& sums) {
  const Doing doing(Activity::kFilm);
  const PixelRect& rect = sums.rect();
  uint64_t credit = 0;
  for (ByteReader reader(records); !reader.empty();) {
    credit += reader.get<uint32_t>();
    for (uint32_t pixels = reader.get<uint16_t>(); pixels > 0; --pixels) {
      const uint32_t head = reader.get<uint16_t>();
      const uint32_t x = rect.x0 + head % kTileSide;
      const uint32_t y = rect.y0 - top + head / kTileSide % kTileSide;
      const uint32_t channels = head >> kPlaceBits;
      if (x >= rect.x1 || y < rect.y0 || y >= rect.y1 || channels > sums.channel_count()) {
        throw BadInput("a result lies outside its tile");
      }
      Sum* pixel = sums.at({static_cast<uint16_t>(x), static_cast<uint16_t>(y)});
      for (uint32_t i = 0; i < channels; ++i) pixel[i] += reader.get_sum();
    }
  }
  return credit;
}

}  // namespace ferry
