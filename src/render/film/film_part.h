#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/byte_reader.h"
#include "base/math/rgb.h"
#include "render/film/tile_grid.h"

namespace ferry {

struct FirstHit;
struct Image;

// A tile's samples are taken in rounds of this many, which end at the same counts for everyone.
inline constexpr uint32_t kSamplesInARound = 32;

// Holds what a tile keeps of its samples that is not a sum, such as the objects of a Cryptomatte.
// Every kind of part has a row in film_parts.cpp, and no other code names a kind.
//
// A part must end up the same in whatever order and grouping its hits are added and merged, as sums
// do. Only `settle` may lose information that depends on when it is called.
class FilmPart {
 public:
  virtual ~FilmPart() = default;
  virtual std::unique_ptr<FilmPart> clone() const = 0;

  // Gathering

  virtual void add_hit(Pixel pixel, const FirstHit& hit) = 0;
  // Adds a part of the same kind and shot, which has other samples.
  virtual void merge(const FilmPart& other) = 0;
  // Ends a round, when the part has exactly the samples up to there. A part that could grow without
  // limit forgets some of its data now, and says so in `forgets`.
  virtual void settle() {}
  virtual bool forgets() const { return false; }
  // Drops the pixels that will be traced again.
  virtual void drop_pixels(const std::function<bool(Pixel)>& is_dropped) = 0;
  virtual bool empty() const = 0;

  // Encoding. Tile states are stored, so a part must go on reading what any release wrote.

  // Equal parts give equal bytes.
  virtual void write(Bytes& out) const = 0;
  // Merges what `write` wrote. Throws BadInput if that is malformed, or has a pixel outside `rect`.
  virtual void read(ByteReader& reader, const PixelRect& rect) = 0;

  // Sizes, for one pixel

  // The most memory that one unit's samples take.
  virtual size_t bytes_in_a_unit() const = 0;
  // The most that `write` gives for any state of a frame with so many samples.
  virtual size_t bytes_in_a_state(uint32_t samples) const = 0;

  // Developing

  // Adds the part's channels and attributes to an image that has no pixels yet.
  virtual void describe(Image& header) const = 0;
  // A part that lists names from the scene's index in the header says so, since that takes a
  // download.
  virtual bool lists_names() const { return false; }
  virtual void list_names(ByteView /*index*/, Image& /*header*/) const {}
  // Writes every pixel of `rect` in the part's channels.
  virtual void develop(const PixelRect& rect, uint32_t samples, Image& image) const = 0;
  // The same for a part of the deep image (render/image/deep_image.h).
  virtual void develop_deep(const PixelRect& /*rect*/, uint32_t /*samples*/,
                            Image& /*image*/) const {}
  // The names under which the web pages offer the part's pictures.
  virtual std::vector<std::string> layers() const = 0;
  // Returns three values for each square of pixels in one of those layers (render/proof.h).
  virtual std::vector<Rgb> proof(const std::string& layer, const TileGrid& squares,
                                 uint32_t samples) const = 0;
};

}  // namespace ferry
