#pragma once

#include <cstring>

#include "render/path/path.h"

namespace ferry {

// Names one cast among all those of a view.
struct CastName {
  static constexpr int kPlaceBits = 24;
  // The low two bits of a place.
  enum Subject : uint8_t { kPath, kShadow, kWalk };

  static CastName of(const PathRay& path);
  static CastName of(const ShadowRay& shadow);
  // For any ray of a walk: see WalkMemo.
  static CastName of_walk(const PathRay& path, uint64_t fingerprint);

  // A hash of the ray itself. An answer is given only to a ray with the same, so a ray that has
  // changed is mistaken for the old one once in 2^64 times.
  uint64_t fingerprint = 0;
  uint64_t block = 0;  // It stands for 32 samples of 32 x 8 pixels.
  // The sample within the block, and then where the ray stands in its sample. If new lights put
  // another ray there, its answer replaces the old one, so a view does not grow with its edits.
  uint32_t place = 0;
  uint32_t sample = 0;
};

// A cast's name and its answer, in as few words as will do: fresh memory is most of what it costs
// to keep them. The first word has the place, and a byte that says which of the hit's words follow
// the fingerprint. So it needs no change when a hit gains a field. For a walk that byte is the
// number of words of its last ray.
class CastRecord {
  static constexpr size_t kHeadWords = 3;
  using HitWords = std::array<uint32_t, sizeof(Hit) / 4>;
  // Each of so many words is left out if it is as in `Hit{}`. The rest come or go together.
  static constexpr size_t kLoneWords = 7;
  static constexpr size_t kOtherWords = HitWords().size() - kLoneWords;

 public:
  static constexpr size_t kMostWords = 48;
  static_assert(kHeadWords + HitWords().size() <= kMostWords);

  static constexpr size_t room_for(const Hit& /*hit*/) { return kHeadWords + HitWords().size(); }
  static size_t room_for(ByteView ray) { return kHeadWords + divide_up<size_t>(ray.size(), 4); }

  explicit CastRecord(const uint32_t* words) : words_(words) {}
  // These two write one, in a buffer that has `room_for` it.
  CastRecord(const CastName& name, const Hit& hit, uint32_t* buffer) : words_(buffer) {
    buffer[0] = name.place << 8 | pack(hit, &buffer[kHeadWords]);
    std::memcpy(&buffer[1], &name.fingerprint, sizeof name.fingerprint);
  }
  CastRecord(const CastName& name, ByteView ray, uint32_t* buffer) : words_(buffer) {
    buffer[room_for(ray) - 1] = 0;
    buffer[0] = name.place << 8 | static_cast<uint32_t>(room_for(ray) - kHeadWords);
    std::memcpy(&buffer[1], &name.fingerprint, sizeof name.fingerprint);
    std::memcpy(&buffer[kHeadWords], ray.data(), ray.size());
  }

  uint32_t place() const { return words_[0] >> 8; }
  bool is_shadow() const { return place() % 4 == CastName::kShadow; }
  uint64_t fingerprint() const { return uint64_t{words_[2]} << 32 | words_[1]; }
  std::span<const uint32_t> words() const {
    const uint32_t kept = words_[0];
    if (place() % 4 == CastName::kWalk) return {words_, kHeadWords + (kept & 0xff)};
    return {words_, kHeadWords + std::popcount(kept & 0x7f) + (kept >> 7 & 1) * kOtherWords};
  }

  ByteView ray() const { return bytes_of(words().subspan(kHeadWords)); }
  Hit hit() const {
    auto all = std::bit_cast<HitWords>(Hit{});
    const uint32_t* last = words_ + kHeadWords - 1;
#pragma GCC unroll 16
    for (size_t i = 0; i < all.size(); ++i) {
      const uint32_t is_kept = words_[0] >> min(i, kLoneWords) & 1;
      last += is_kept;
      all[i] ^= (all[i] ^ *last) & -is_kept;
    }
    return std::bit_cast<Hit>(all);
  }

 private:
  static uint32_t pack(const Hit& hit, uint32_t* next) {
    const auto all = std::bit_cast<HitWords>(hit);
    const auto usual = std::bit_cast<HitWords>(Hit{});
    uint32_t kept = 0;
#pragma GCC unroll 16
    for (size_t i = 0; i < all.size(); ++i) {
      const uint32_t differs = all[i] != usual[i] ? 1 : 0;
      kept |= differs << min(i, kLoneWords);
      *next = all[i];
      next += i < kLoneWords ? differs : 1;
    }
    return kept;
  }

  const uint32_t* words_;
};

}  // namespace ferry
