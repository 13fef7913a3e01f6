// Any PLY file is refused, or gives triangles whose corners are there.

#include "import/ply.h"

#include "fuzz/fuzzer.h"
#include "fuzz/source_file.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

void attempt(ByteView input) {
  const std::filesystem::path path = write_source("input.ply", input);
  count_ply_faces(path);
  const SourceMesh mesh = read_ply(path, path.parent_path());
  for (size_t index = 0; index < mesh.run_count(); ++index) {
    const Mesh run = mesh.run(index);
    for (const IndexedTriangle& corners : run.triangles)
      FERRY_ASSERT(std::ranges::max(corners) < run.positions.size());
  }
}

// Its indices are single bytes and its floats are tiny either way round, so it suits both orders.
Bytes pentagon(std::string_view order) {
  Bytes file = copy_of(fmt::format(
      "ply\nformat binary_{}_endian 1.0\nelement vertex 5\nproperty float x\nproperty float y\n"
      "property float z\nelement face 1\nproperty list uchar uchar vertex_index\nend_header\n",
      order));
  for (const float coordinate : {0, 0, 0, 2, 0, 0, 2, 2, 0, 1, 1, 0, 0, 2, 0})
    put(file, coordinate);
  append(file, Bytes{5, 0, 1, 2, 3, 4});
  return file;
}

std::vector<Bytes> seeds() { return {seed_file("mesh.ply"), pentagon("little"), pentagon("big")}; }

}  // namespace

const Target kTarget{attempt, seeds, mutate_number};

}  // namespace ferry::fuzz
