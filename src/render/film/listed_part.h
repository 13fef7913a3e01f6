#pragma once

#include <algorithm>

#include "render/film/film_part.h"

namespace ferry {

// The base of a part that is a list of entries, each of one pixel. It does all the gathering and
// most of the encoding. `Part` is the derived class, and an `Entry` has these members:
//
//   Pixel pixel;
//   auto key() const;                 // Orders entries. Those with one key become one entry.
//   void absorb(const Entry& other);  // Must be commutative and associative.
template <typename Part, typename Entry>
class ListedPart : public FilmPart {
 public:
  std::unique_ptr<FilmPart> clone() const final {
    return std::make_unique<Part>(static_cast<const Part&>(*this));
  }

  void add(const Entry& entry) {
    if (!entries_.empty() && entries_.back().key() == entry.key())
      return entries_.back().absorb(entry);
    entries_.push_back(entry);
    if (entries_.size() >= compact_at_) replace(compacted(std::move(entries_)));
  }
  void merge(const FilmPart& other) final {
    for (const Entry& entry : static_cast<const ListedPart&>(other).entries_) add(entry);
  }
  void drop_pixels(const std::function<bool(Pixel)>& is_dropped) final {
    std::erase_if(entries_, [&](const Entry& entry) { return is_dropped(entry.pixel); });
  }
  bool empty() const final { return entries_.empty(); }

  // The encoding is a count, and then each entry's pixel and its other members.
  void write(Bytes& out) const final {
    const std::vector<Entry> all = listed();
    put_varints<1>(out, {static_cast<uint32_t>(all.size())});
    for (const Entry& entry : all) {
      put(out, entry.pixel);
      write_entry(out, entry);
    }
  }
  void read(ByteReader& reader, const PixelRect& rect) final {
    for (uint32_t count = reader.get_varint(); count > 0; --count) {
      const auto pixel = reader.get<Pixel>();
      if (pixel.x < rect.x0 || pixel.x >= rect.x1 || pixel.y < rect.y0 || pixel.y >= rect.y1)
        throw BadInput("a pixel's data lies outside its tile");
      add(read_entry(reader, pixel));
    }
  }

  // Returns one entry for each key. Equal parts give equal lists.
  virtual std::vector<Entry> listed() const { return compacted(entries_); }

 protected:
  virtual void write_entry(Bytes& out, const Entry& entry) const = 0;
  virtual Entry read_entry(ByteReader& reader, Pixel pixel) const = 0;

  void replace(std::vector<Entry> entries) {
    entries_ = std::move(entries);
    compact_at_ = kLeastToCompact + entries_.size() * 3 / 2;
  }

 private:
  static constexpr size_t kLeastToCompact = 256;

  static std::vector<Entry> compacted(std::vector<Entry> entries) {
    std::ranges::sort(entries, {}, [](const Entry& entry) { return entry.key(); });
    size_t kept = 0;
    for (const Entry& entry : entries) {
      if (kept > 0 && entries[kept - 1].key() == entry.key()) {
        entries[kept - 1].absorb(entry);
      } else {
        entries[kept++] = entry;
      }
    }
    entries.resize(kept);
    return entries;
  }

  std::vector<Entry> entries_;  // A key may come more than once.
  size_t compact_at_ = kLeastToCompact;
};

}  // namespace ferry
