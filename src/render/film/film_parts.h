#pragma once

#include "render/film/film_part.h"

namespace ferry {

struct Shot;

// The parts that a shot asks for. Each function applies FilmPart's function of the same name to all
// of them. Most shots have no part, and the list then allocates nothing.
class FilmParts {
 public:
  FilmParts() = default;
  // The parts are empty.
  explicit FilmParts(const Shot& shot);
  FilmParts(const FilmParts& other);
  FilmParts(FilmParts&&) = default;
  FilmParts& operator=(const FilmParts& other) { return *this = FilmParts(other); }
  FilmParts& operator=(FilmParts&&) = default;

  size_t size() const { return parts_.size(); }

  void add_hit(Pixel pixel, const FirstHit& hit) {
    for (const auto& part : parts_) part->add_hit(pixel, hit);
  }
  void merge(const FilmParts& other);
  // Call this when the parts have exactly the samples [0, end) of every pixel. It does nothing
  // unless a round ends there.
  void settle(uint32_t end);
  // If true, the samples of a round must be added after those of all earlier rounds.
  bool forgets() const;
  void drop_pixels(const std::function<bool(Pixel)>& is_dropped);
  bool empty() const;

  // Writes each part in turn. A list with no parts is written as one byte of zero.
  void write(Bytes& out) const;
  void read(ByteReader& reader, const PixelRect& rect);

  size_t bytes_in_a_unit() const;
  size_t bytes_in_a_state(uint32_t samples) const;

  void describe(Image& header) const;
  bool lists_names() const;
  void list_names(ByteView index, Image& header) const;
  void develop(const PixelRect& rect, uint32_t samples, Image& image) const;
  void develop_deep(const PixelRect& rect, uint32_t samples, Image& image) const;
  std::vector<std::string> layers() const;
  // `layer` must be one of `layers`.
  std::vector<Rgb> proof(const std::string& layer, const TileGrid& squares, uint32_t samples) const;

 private:
  std::vector<std::unique_ptr<FilmPart>> parts_;
};

}  // namespace ferry
