#include "protocol/wire/ray_batch.h"

#include <utility>

#include "base/system/activity.h"

namespace ferry {
namespace {

constexpr int kKindBits = 3;

// A pixel's record is its place in the tile, with its number of sums above that, then its
// credit, and then the sums.
constexpr int kPlaceBits = 10;
static_assert(kTileSide * kTileSide == 1 << kPlaceBits);
// The largest number that there is room for stands for all the sums that a pixel has.
constexpr uint32_t kAllSums = (1 << (16 - kPlaceBits)) - 1;

}  // namespace

void Run::write(Bytes& out) const {
  put_varints<6>(out, {static_cast<uint32_t>(records.size() << kKindBits | static_cast<int>(kind)),
                       ticket.job, ticket.age, ticket.home, ticket.session, ticket.attempt});
  append(out, records);
}

Run Run::read(ByteReader& reader) {
  const uint32_t head = reader.get_varint();
  Run run{.kind = static_cast<RunKind>(head % (1 << kKindBits))};
  run.ticket.job = reader.get_varint();
  run.ticket.age = static_cast<uint16_t>(reader.get_varint());
  run.ticket.home = static_cast<WorkerNumber>(reader.get_varint());
  run.ticket.session = static_cast<uint16_t>(reader.get_varint());
  run.ticket.attempt = reader.get_varint();
  run.records = reader.take(head >> kKindBits);
  return run;
}

ResultMerger::ResultMerger(const Shot& shot)
    : window_(shot.window()),
      layout_(shot),
      sums_(size_t{layout_.channel_count()} << kPlaceBits),
      credits_(1 << kPlaceBits),
      channels_(1 << kPlaceBits) {}

uint16_t ResultMerger::touch(Pixel pixel) {
  const auto place = static_cast<uint16_t>((pixel.y - window_.y0) % kTileSide * kTileSide +
                                           (pixel.x - window_.x0) % kTileSide);
  if (channels_[place] == 0 && credits_[place] == 0) touched_.push_back(place);
  return place;
}

void ResultMerger::add_credit(Pixel pixel, uint32_t credit) {
  if (credit > 0) credits_[touch(pixel)] += credit;
}

void ResultMerger::add_to(Pixel pixel, auto add) {
  const ScopedActivity doing(Activity::kFilm);
  const uint16_t place = touch(pixel);
  const auto spanned = static_cast<uint8_t>(add(&sums_[size_t{place} * layout_.channel_count()]));
  channels_[place] = max(channels_[place], spanned);
}

void ResultMerger::add_light(Pixel pixel, const Contribution& light) {
  if (light.color == Rgb{}) return;
  add_to(pixel, [&](Sum* sums) { return layout_.add_light(light, sums); });
}

void ResultMerger::add_first_hit(Pixel pixel, const FirstHit& hit) {
  add_to(pixel, [&](Sum* sums) { return layout_.add_first_hit(hit, sums); });
  if (layout_.has_mattes()) mattes_.add({pixel, hit.object, 1});
}

bool ResultMerger::take(Bytes& records) {
  if (touched_.empty()) return false;
  const bool has_mattes = !mattes_.empty();
  put_varints<1>(records, {static_cast<uint32_t>(touched_.size() << 1 | size_t{has_mattes})});
  for (const size_t place : touched_) {
    const uint32_t code = min<uint32_t>(std::exchange(channels_[place], 0), kAllSums);
    const uint32_t channels = code == kAllSums ? layout_.channel_count() : code;
    put(records, static_cast<uint16_t>(place | code << kPlaceBits));
    put_varints<1>(records, {std::exchange(credits_[place], 0)});
    Sum* sums = &sums_[place * layout_.channel_count()];
    for (size_t i = 0; i < channels; ++i) put_sum(records, std::exchange(sums[i], 0));
  }
  touched_.clear();
  if (has_mattes) put_mattes(records, std::exchange(mattes_, {}));
  return true;
}

uint64_t add_results(ByteView records, uint32_t top, TileSums& sums,
                     std::span<uint32_t> credit_due) {
  const ScopedActivity doing(Activity::kFilm);
  const PixelRect& rect = sums.rect();
  uint64_t returned = 0;
  for (ByteReader reader(records); !reader.empty();) {
    const uint32_t contents = reader.get_varint();
    for (uint32_t pixels = contents >> 1; pixels > 0; --pixels) {
      const uint32_t head = reader.get<uint16_t>();
      const uint32_t x = rect.x0 + head % kTileSide;
      const uint32_t y = rect.y0 - top + head / kTileSide % kTileSide;
      const uint32_t code = head >> kPlaceBits;
      const uint32_t channels = code == kAllSums ? sums.channel_count() : code;
      if (x >= rect.x1 || y < rect.y0 || y >= rect.y1 || channels > sums.channel_count()) {
        throw BadInput("a result lies outside its tile");
      }
      const uint32_t credit = reader.get_varint();
      returned += credit;
      if (!credit_due.empty()) {
        uint32_t& due = credit_due[(y - rect.y0) * rect.width() + x - rect.x0];
        if (credit > due || due == 0) throw BadInput("a pixel got more credit than went out");
        due -= credit;
      }
      Sum* pixel = sums.at({static_cast<uint16_t>(x), static_cast<uint16_t>(y)});
      for (uint32_t i = 0; i < channels; ++i) reader.add_sum_to(pixel[i]);
    }
    if ((contents & 1) != 0) reader.add_mattes(sums);
  }
  return returned;
}

}  // namespace ferry
