#pragma once

#include <openvdb/io/Stream.h>
#include <openvdb/openvdb.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <sstream>

namespace ferry::vdb {

// The file is sound, but not what was asked for.
struct Refusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Format 225, of OpenVDB 13, added only these, and earlier libraries can read the rest.
using HalfGrid = openvdb::Grid<openvdb::tree::Tree4<openvdb::math::half, 5, 4, 3>::Type>;
inline constexpr uint32_t kLatestFormat = 225;

// The library does not check its reads, and would take a file that is cut short for a smaller grid.
class Outline : openvdb::io::Archive {
 public:
  explicit Outline(std::istream& file) : file_(file) {
    readHeader(file);
    if (fileVersion() > kLatestFormat) {
      throw Refusal("its format has the version " + std::to_string(fileVersion()) +
                    ", and Ferry reads up to " + std::to_string(kLatestFormat));
    }
  }

  // Throws if a grid ends beyond the file. False if the file does not say where they end.
  bool lists_whole_grids(std::streamoff size) {
    if (!inputHasGridOffsets()) return false;
    setFormatVersion(file_);
    openvdb::MetaMap().readMeta(file_);
    for (int32_t left = readGridCount(file_); left > 0; --left) {
      openvdb::io::GridDescriptor& grid = grids_.emplace_back();
      grid.read(file_);
      if (grid.getEndPos() > size || grid.getEndPos() < file_.tellg())
        throw std::ios::failure("a grid ends beyond the file");
      grid.seekToEnd(file_);
    }
    return true;
  }
  const std::vector<openvdb::io::GridDescriptor>& grids() const { return grids_; }

 private:
  std::istream& file_;
  std::vector<openvdb::io::GridDescriptor> grids_;
};

// `wanted` is a name, for the first grid that has it, or NAME[N], for the one after N others.
const auto& find_grid(const auto& grids, auto name_of, const std::string& wanted) {
  if (const auto named = std::ranges::find(grids, wanted, name_of); named != grids.end())
    return *named;
  std::map<std::string, int> counts;
  std::string others;
  for (const auto& grid : grids) {
    const std::string name = std::invoke(name_of, grid);
    const int earlier = counts[name]++;
    const std::string numbered = name + "[" + std::to_string(earlier) + "]";
    if (wanted == numbered) return grid;
    others.append(" ").append(earlier == 0 ? name : numbered);
  }
  throw Refusal("has no grid \"" + wanted + "\"; it has:" + others);
}

// Of the grids that share a tree, the library renews the count of voxels only for the first.
inline void copy_voxel_count(const openvdb::GridBase& first, openvdb::GridBase& grid) {
  const char* const key = openvdb::GridBase::META_FILE_VOXEL_COUNT;
  const openvdb::Metadata::ConstPtr count = first[key];
  grid.removeMeta(key);
  if (count) grid.insertMeta(key, *count);
}

// Where it can, it leaves the voxels on disk until they are used. `offset` is for a packaged file.
// It is null if the file has no grids at all, as before a simulation starts.
inline openvdb::GridBase::Ptr read_grid(const std::string& path, std::streamoff offset,
                                        const std::string& name) {
  using Descriptor = openvdb::io::GridDescriptor;
  std::ifstream bytes(path, std::ios::binary);
  bytes.exceptions(std::ios::failbit | std::ios::badbit);
  const auto size = static_cast<std::streamoff>(std::filesystem::file_size(path));
  if (Outline outline(bytes.seekg(offset)); offset == 0 && outline.lists_whole_grids(size)) {
    if (outline.grids().empty()) return nullptr;
    const Descriptor& found = find_grid(outline.grids(), &Descriptor::gridName, name);
    openvdb::io::File file(path);
    file.setCopyMaxBytes(0);
    file.open();
    auto grid = file.readGrid(Descriptor::nameAsString(found.uniqueName()));
    if (found.isInstance()) {
      const std::string first = Descriptor::nameAsString(found.instanceParentName());
      copy_voxel_count(*file.readGridMetadata(first), *grid);
    }
    return grid;
  }
  const openvdb::GridPtrVecPtr grids = openvdb::io::Stream(bytes.seekg(offset), false).getGrids();
  if (grids->empty()) return nullptr;
  auto grid = find_grid(*grids, &openvdb::GridBase::getName, name);
  const auto first =
      std::ranges::find(*grids, grid->constBaseTreePtr(), &openvdb::GridBase::constBaseTreePtr);
  copy_voxel_count(**first, *grid);
  return grid;
}

// These two take CLASS and TRANSFORM of ../wire.h.
inline openvdb::Mat4d matrix_of(const std::string& transform) {
  openvdb::Mat4d matrix = openvdb::Mat4d::identity();
  std::istringstream numbers(transform);
  for (int i = 0; i < 12 && !transform.empty(); ++i) numbers >> matrix(i / 3, i % 3);
  return matrix;
}

inline void apply_prim(const std::string& field_class, const std::string& transform,
                       openvdb::GridBase& grid) {
  if (grid.getGridClass() == openvdb::GRID_UNKNOWN) {
    if (field_class == "levelSet") grid.setGridClass(openvdb::GRID_LEVEL_SET);
    if (field_class == "staggered") grid.setGridClass(openvdb::GRID_STAGGERED);
  }
  try {
    if (!transform.empty()) grid.transform().postMult(matrix_of(transform));
  } catch (const openvdb::ArithmeticError&) {  // It is scaled to nothing, and so fills no space.
    grid.newTree();
    grid.removeMeta(openvdb::GridBase::META_FILE_VOXEL_COUNT);
  }
}

}  // namespace ferry::vdb
