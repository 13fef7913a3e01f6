#pragma once

#include <openvdb/io/Stream.h>
#include <openvdb/openvdb.h>

#include <filesystem>
#include <fstream>

namespace ferry::vdb {

// The file is sound, but not what was asked for.
struct Refusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The library does not check its reads, and would take a file that is cut short for a smaller grid.
class Outline : openvdb::io::Archive {
 public:
  // Throws if a grid ends beyond the file. False if the file does not say where they end.
  bool lists_whole_grids(std::istream& file, std::streamoff size) {
    readHeader(file);
    if (!inputHasGridOffsets()) return false;
    setFormatVersion(file);
    openvdb::MetaMap().readMeta(file);
    for (int32_t left = readGridCount(file); left > 0; --left) {
      openvdb::io::GridDescriptor grid;
      grid.read(file);
      if (grid.getEndPos() > size || grid.getEndPos() < file.tellg())
        throw std::ios::failure("a grid ends beyond the file");
      grid.seekToEnd(file);
    }
    return true;
  }
};

// Where it can, it leaves the voxels on disk until they are used. `offset` is for a packaged file.
inline openvdb::GridBase::Ptr read_grid(const std::string& path, std::streamoff offset,
                                        const std::string& name) {
  std::ifstream bytes(path, std::ios::binary);
  bytes.exceptions(std::ios::failbit | std::ios::badbit);
  std::string others;
  const auto size = static_cast<std::streamoff>(std::filesystem::file_size(path));
  if (offset == 0 && Outline().lists_whole_grids(bytes, size)) {
    openvdb::io::File file(path);
    file.setCopyMaxBytes(0);
    file.open();
    if (file.hasGrid(name)) return file.readGrid(name);
    for (auto other = file.beginName(); other != file.endName(); ++other)
      others.append(" ").append(*other);
  } else {
    const openvdb::GridPtrVecPtr grids = openvdb::io::Stream(bytes.seekg(offset), false).getGrids();
    for (const openvdb::GridBase::Ptr& grid : *grids) {
      if (grid->getName() == name) return grid;
      others.append(" ").append(grid->getName());
    }
  }
  throw Refusal("has no grid \"" + name + "\"; it has:" + (others.empty() ? " none" : others));
}

}  // namespace ferry::vdb
