#pragma once

#include <filesystem>
#include <map>

#include "bake/source.h"

// A UDIM set is an image for each of some unit squares of uv. Tile 1001 is at the origin; u counts
// in ones, up to ten, and v in tens.
namespace ferry {

using UdimNumber = uint16_t;

inline constexpr UdimNumber kFirstUdim = 1001;
inline constexpr int kUdimColumns = 10;

// Whether the file's own name has <UDIM>, <udim> or %(UDIM)d where a tile's number goes.
bool names_udim_set(const std::filesystem::path& path);

// Whether there is such a file or, if it names a set, any tile of that.
bool file_or_set_exists(const std::filesystem::path& path);
// Looks for the files that the name of a set stands for. Throws BadInput if there is none.
std::map<UdimNumber, std::filesystem::path> find_udim_tiles(const std::filesystem::path& path);

// A point this near a tile's border is on it. That is half a texel of a tile 8,192 wide.
inline constexpr double kOnUdimBorder = 0x1p-14;

// What a set shows where it has no tile: one linear texel.
ImageSource udim_gap(AssetKey set, const std::string& name, Rgba value);

inline constexpr Rgba kFlatNormal{{0.5f, 0.5f, 1}};

}  // namespace ferry
