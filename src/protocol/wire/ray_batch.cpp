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

// Returns the pixel at a place of the tile, of which `rect` has the rows from `top` on.
Pixel pixel_at(uint32_t place, uint32_t top, const PixelRect& rect) {
  const uint32_t x = rect.x0 + place % kTileSide;
  const uint32_t y = rect.y0 - top + place / kTileSide % kTileSide;
  if (x >= rect.x1 || y < rect.y0 || y >= rect.y1) throw BadInput("a result lies outside its tile");
  return {static_cast<uint16_t>(x), static_cast<uint16_t>(y)};
}

size_t number_in(const PixelRect& rect, Pixel pixel) {
  return size_t{pixel.y - rect.y0} * rect.width() + pixel.x - rect.x0;
}

// Credit is nearly always whole, and is then its count. Any other is a zero, and then its parts.
void put_credit(Bytes& records, uint32_t parts) {
  if (parts > 0 && parts % kWholeCredit == 0)
    return put_varints<1>(records, {parts / kWholeCredit});
  put_varints<2>(records, {0, parts});
}

uint64_t get_credit(ByteReader& reader) {
  const uint64_t whole = reader.get_varint();
  return whole > 0 ? whole * kWholeCredit : reader.get_varint();
}

void add_samples(ByteReader& reader, uint32_t top, const PixelRect& rect,
                 std::span<const uint32_t> credit_due, SplitSamples& samples) {
  while (const uint32_t clamped_sample = reader.get_varint()) {
    const size_t pixel = number_in(rect, pixel_at(reader.get<uint16_t>(), top, rect));
    if (!samples.has(clamped_sample - 1)) throw BadInput("a result is of another sample");
    if (!credit_due.empty() && credit_due[pixel] == 0) throw BadInput("a final pixel got light");
    Sum* sums = samples.at(pixel, clamped_sample - 1);
    for (uint32_t i = 0; i < samples.channel_count(); ++i) add_sum(reader, sums[i]);
  }
}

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
      clamp_(shot),
      first_sums_(1 << kPlaceBits),
      credits_(1 << kPlaceBits),
      channels_(1 << kPlaceBits),
      parts_(layout_.parts()) {}

uint16_t ResultMerger::place_of(Pixel pixel) const {
  return static_cast<uint16_t>((pixel.y - window_.y0) % kTileSide * kTileSide +
                               (pixel.x - window_.x0) % kTileSide);
}

uint16_t ResultMerger::touch(Pixel pixel) {
  const uint16_t place = place_of(pixel);
  if (channels_[place] == 0 && credits_[place] == 0) touched_.push_back(place);
  return place;
}

void ResultMerger::add_credit(Pixel pixel, uint32_t credit) {
  if (credit > 0) credits_[touch(pixel)] += credit;
}

void ResultMerger::add_to(Pixel pixel, auto add) {
  const ScopedActivity doing(Activity::kFilm);
  const uint16_t place = touch(pixel);
  if (channels_[place] == 0) {
    first_sums_[place] = std::exchange(sums_in_use_, sums_in_use_ + layout_.channel_count());
    if (sums_in_use_ > sums_.size()) sums_.resize(sums_in_use_);
  }
  const uint32_t spanned = add(&sums_[first_sums_[place]]);
  channels_[place] = max(channels_[place], static_cast<uint8_t>(min(spanned, kAllSums)));
}

void ResultMerger::add_light(Pixel pixel, const Contribution& light) {
  if (light.color == Rgb{}) return;
  if (light.clamped_sample != 0)
    return clamped_.push_back({sample_in_tile(pixel, light.clamped_sample - 1), pixel, light});
  add_to(pixel, [&](Sum* sums) { return layout_.add_light(light, sums); });
}

void ResultMerger::add_first_hit(Pixel pixel, const FirstHit& hit) {
  add_to(pixel, [&](Sum* sums) { return layout_.add_first_hit(hit, sums); });
  parts_.add_hit(pixel, hit);
}

bool ResultMerger::take(Bytes& records) {
  merge_samples();
  if (touched_.empty() && split_records_.empty()) return false;
  const bool has_parts = !parts_.empty();
  put_varints<1>(records, {static_cast<uint32_t>(touched_.size() << 1 | size_t{has_parts})});
  if (clamp_.channel_count() > 0) {
    append(records, split_records_);
    put_varints<1>(records, {0});
    split_records_.clear();
  }
  for (const size_t place : touched_) {
    const uint32_t code = min<uint32_t>(std::exchange(channels_[place], 0), kAllSums);
    const uint32_t channels = code == kAllSums ? layout_.channel_count() : code;
    put(records, static_cast<uint16_t>(place | code << kPlaceBits));
    put_credit(records, std::exchange(credits_[place], 0));
    Sum* sums = sums_.data() + first_sums_[place];
    for (size_t i = 0; i < channels; ++i) put_sum(records, std::exchange(sums[i], 0));
  }
  touched_.clear();
  sums_in_use_ = 0;
  if (has_parts) std::exchange(parts_, layout_.parts()).write(records);
  return true;
}

ResultMerger::ClampedSample& ResultMerger::find_sample(uint32_t sample_in_tile) {
  for (size_t place = scramble(sample_in_tile);; ++place) {
    ClampedSample& sample = samples_[place & (samples_.size() - 1)];
    if (sample.last == 0 || clamped_[sample.last - 1].sample_in_tile == sample_in_tile)
      return sample;
  }
}

// A split sample's record is one more than its number, its pixel's place, and then all its sums. A
// zero ends the list.
void ResultMerger::merge_samples() {
  const ScopedActivity doing(Activity::kFilm);
  if (clamped_.empty()) return split_.clear();
  samples_.assign(std::bit_ceil(4 * clamped_.size()), {});
  for (uint32_t i = 0; i < clamped_.size(); ++i)
    clamped_[i].previous = std::exchange(find_sample(clamped_[i].sample_in_tile).last, i + 1);
  for (const uint32_t split : split_) {
    ClampedSample& sample = find_sample(split);
    sample.is_split = sample.last != 0;
  }
  std::array<Sum, FilmLayout::kMaxChannels> sums;
  for (const ClampedLight& first : clamped_) {
    if (first.previous != 0) continue;
    const ClampedSample sample = find_sample(first.sample_in_tile);
    std::fill_n(sums.begin(), clamp_.channel_count(), 0);
    for (uint32_t i = sample.last; i != 0; i = clamped_[i - 1].previous)
      clamp_.add_light(clamped_[i - 1].light, sums.data());
    if (sample.is_split) {
      put_varints<1>(split_records_, {first.light.clamped_sample});
      put(split_records_, place_of(first.pixel));
      for (uint32_t i = 0; i < clamp_.channel_count(); ++i) put_sum(split_records_, sums[i]);
    } else {
      add_to(first.pixel, [&](Sum* pixel) {
        clamp_.add_sample(sums.data(), pixel);
        return clamp_.sums_spanned();
      });
    }
  }
  clamped_.clear();
  split_.clear();
}

uint64_t add_results(ByteView records, uint32_t top, TileSums& sums, std::span<uint32_t> credit_due,
                     SplitSamples* samples) {
  const ScopedActivity doing(Activity::kFilm);
  const PixelRect& rect = sums.rect();
  const bool has_samples = samples != nullptr && samples->channel_count() > 0;
  uint64_t returned = 0;
  for (ByteReader reader(records); !reader.empty();) {
    const uint32_t contents = reader.get_varint();
    if (has_samples) add_samples(reader, top, rect, credit_due, *samples);
    for (uint32_t pixels = contents >> 1; pixels > 0; --pixels) {
      const uint32_t head = reader.get<uint16_t>();
      const Pixel pixel = pixel_at(head, top, rect);
      const uint32_t code = head >> kPlaceBits;
      const uint32_t channels = code == kAllSums ? sums.channel_count() : code;
      if (channels > sums.channel_count()) throw BadInput("a result has too many sums");
      const uint64_t credit = get_credit(reader);
      returned += credit;
      if (!credit_due.empty()) {
        uint32_t& due = credit_due[number_in(rect, pixel)];
        if (credit > due || due == 0) throw BadInput("a pixel got more credit than went out");
        due -= static_cast<uint32_t>(credit);
        if (due == 0 && has_samples) {
          samples->settle(number_in(rect, pixel), sums.at(pixel));
          std::for_each_n(sums.at(pixel), sums.channel_count(), require_in_range);
        }
      }
      Sum* own = sums.at(pixel);
      for (uint32_t i = 0; i < channels; ++i) add_sum(reader, own[i]);
    }
    if ((contents & 1) != 0) sums.parts().read(reader, rect);
  }
  return returned;
}

}  // namespace ferry
