#pragma once

#include <memory>

#include "base/math/packing.h"
#include "render/cache/cell_sums.h"
#include "render/cache/light_odds.h"

namespace ferry {

// The table of a frame's light cache: for each cell, the light that leaves it, over the weight of
// the path that sees it. It reads its bytes in place, and all threads share it.
//
// The bytes are a Header, and then the entries of a hash table in the order of their hashes. Each
// is the hash of a cell's key, its light or its odds, and then the light of each slot (CellLayout).
class LightCache {
 public:
  // The most cells that a table has.
  static constexpr size_t kMostCells = 1 << 18;

  class Entry {
   public:
    explicit Entry(const uint8_t* start) : start_(start) {}
    uint64_t hash() const { return word_at(0); }
    bool has_light() const { return word_at(8) != kBarred && word_at(8) < kHasOdds; }
    LightOdds odds() const { return LightOdds(word_at(8)); }
    Rgb light() const { return Color::decode(word_at(8)); }
    // The mean light about the pixels whose paths trained it, to about 1%. See CellLayout.
    float surroundings() const {
      return float_of_bits(static_cast<uint32_t>(word_at(8) >> kSurroundings) << 16);
    }
    Rgb slot(uint32_t number) const { return Color::decode(word_at(16 + size_t{8} * number)); }

   private:
    uint64_t word_at(size_t offset) const {
      uint64_t word;
      std::memcpy(&word, start_ + offset, sizeof word);
      return word;
    }

    const uint8_t* start_;
  };

  // Throws BadInput unless the bytes begin with a sound table for that training.
  LightCache(const Shot& training, std::shared_ptr<const Bytes> bytes);
  static size_t most_bytes(const Shot& training);

  // It is so where the training has shown that the cache would not pay.
  bool empty() const { return header_.homes == 0; }
  size_t bytes() const { return bytes_->size(); }
  uint32_t groups() const { return groups_; }
  uint32_t slots() const { return header_.slots; }

  // The mean light that the training found beyond its cuts, in the darkest of the nine patches
  // about that place of the view, whose coordinates go from 0 to 1. It is infinite if none of them
  // had enough paths.
  float light_about(Vec2f place) const {
    const auto patch = [](float share, float patches, uint32_t count) {
      return min(static_cast<uint32_t>(clamp(share, 0.0f, 1.0f) * patches), count - 1);
    };
    return light_about_[patch(place.y, patches_.y, rows_) * columns_ +
                        patch(place.x, patches_.x, columns_)];
  }

  void prefetch(CacheCell cell) const {
    __builtin_prefetch(start_of(home_of(scramble(cell.key()))));
  }
  std::optional<Entry> find(CacheCell cell) const {
    const uint64_t hash = scramble(cell.key());
    const size_t home = home_of(hash);
    for (size_t place = home; place < home + kMostProbes; ++place) {
      const Entry entry(start_of(place));
      if (entry.hash() >= hash) return entry.hash() == hash ? std::optional(entry) : std::nullopt;
    }
    return std::nullopt;
  }

 private:
  friend class LightCacheBuilder;
  using Color = SharedExponent<13>;

  struct Header {
    uint32_t format = 3;
    uint32_t training_paths = 0;
    uint32_t slots = 0;
    uint32_t homes = 0;  // There are kMostProbes more entries than this.
  };

  static constexpr size_t kMostProbes = 64;
  static constexpr int kSurroundings = 48;           // Where their leading bits follow a light.
  static constexpr uint64_t kUnused = ~uint64_t{0};  // As a hash. Such an entry is barred.
  static constexpr uint64_t kBarred = 0;             // As a light. No colour is encoded so.
  static constexpr uint64_t kHasOdds = uint64_t{1} << 63;  // The light's place has LightOdds.

  static size_t homes_for(size_t cells) { return cells + cells / 2; }
  static size_t entry_bytes(uint32_t slots) { return 16 + size_t{8} * slots; }
  static size_t bytes_for(size_t homes, uint32_t slots) {
    return sizeof(Header) + (homes + kMostProbes) * entry_bytes(slots);
  }
  static size_t home_of(uint64_t hash, size_t homes) { return (hash >> 32) * homes >> 32; }
  size_t home_of(uint64_t hash) const { return home_of(hash, header_.homes); }
  const uint8_t* start_of(size_t place) const {
    return bytes_->data() + sizeof(Header) + place * entry_bytes(header_.slots);
  }

  void read_patches();

  std::shared_ptr<const Bytes> bytes_;
  Header header_;
  uint32_t groups_;
  Vec2f patches_;  // Across the view and down it. The last may be a part of one.
  uint32_t columns_;
  uint32_t rows_;
  std::vector<float> light_about_;
};

// Makes a table's bytes, which are the same for any order and division of the cells. It takes about
// twice the memory of the largest table at most.
class LightCacheBuilder {
 public:
  explicit LightCacheBuilder(const Shot& training);

  // Takes what `settle_cells` made of some whole places. Each place must come once.
  void add(const CellSums& settled);
  Bytes finish();

 private:
  struct Row {
    uint64_t hash;
    uint32_t paths;
    uint32_t first_color;
  };

  static uint64_t encoded_light(std::span<const Sum> sums);
  void keep_best_trained();

  LightCache::Header header_;
  uint64_t ended_paths_ = 0;
  uint64_t probes_ = 0;
  std::vector<Row> rows_;
  std::vector<uint64_t> colors_;
};

}  // namespace ferry
