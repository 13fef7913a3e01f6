#include "import/udim.h"

#include <optional>

#include "base/error.h"
#include "base/system/file_versions.h"
#include "import/parse_number.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

constexpr size_t kDigits = 4;

// What comes before and after the number.
std::optional<std::pair<std::string, std::string>> split_name(const fs::path& path) {
  const std::string name = path.filename();
  for (const std::string_view mark : {"<UDIM>", "<udim>", "%(UDIM)d"}) {
    const size_t place = name.find(mark);
    if (place == std::string::npos) continue;
    return std::pair(name.substr(0, place), name.substr(place + mark.size()));
  }
  return std::nullopt;
}

std::map<UdimNumber, fs::path> list_tiles(const fs::path& path) {
  const auto [before, after] = split_name(path).value();
  FileVersions::note_family({path.parent_path() / before, after});
  std::map<UdimNumber, fs::path> tiles;
  std::error_code error;
  for (fs::directory_iterator entry(path.parent_path() / ".", error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.size() != before.size() + kDigits + after.size() || !name.starts_with(before) ||
        !name.ends_with(after)) {
      continue;
    }
    const auto number = parse_number<UdimNumber>(name.substr(before.size(), kDigits));
    if (number >= kFirstUdim) tiles[*number] = path.parent_path() / name;
  }
  std::string numbers;
  for (const auto& [number, tile] : tiles) numbers += std::to_string(number) + ' ';
  FileVersions::note_answer(path, numbers);
  return tiles;
}

}  // namespace

bool names_udim_set(const fs::path& path) { return split_name(path).has_value(); }

bool file_or_set_exists(const fs::path& path) {
  if (names_udim_set(path)) return !list_tiles(path).empty();
  std::error_code ignored;
  const bool exists = fs::exists(path, ignored);
  if (!exists) FileVersions::note_missing(path);
  return exists;
}

std::map<UdimNumber, fs::path> find_udim_tiles(const fs::path& path) {
  std::map<UdimNumber, fs::path> tiles = list_tiles(path);
  if (tiles.empty()) {
    throw BadInput("{}: no file has that name with a tile's number, such as {}", path.string(),
                   kFirstUdim);
  }
  return tiles;
}

ImageSource udim_gap(AssetKey set, const std::string& name, Rgba value) {
  const auto load = [value] {
    return TexelImage{1, 1, TexelFormat::kLinear8, {encode_texel(TexelFormat::kLinear8, value)}};
  };
  return {set, name, sizeof(uint32_t), load, 1};
}

}  // namespace ferry
