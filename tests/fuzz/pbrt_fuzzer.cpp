// Any pbrt file is refused, or can be baked and traced.

#include <sstream>

#include "fuzz/fuzzer.h"
#include "fuzz/source_file.h"
#include "import/pbrt/pbrt_importer.h"

namespace ferry::fuzz {
namespace {

constexpr std::string_view kTriangle = R"(
Shape "trianglemesh" "point3 P" [-2 -2 1 2 -2 1 0 2 1] "integer indices" [0 1 2]
  "normal N" [0 0 1 0 0 1 0 1 1] "point2 uv" [0 0 1 0 0 1] # The end.
)";

void attempt(ByteView input) { bake_and_trace(import_pbrt, write_source("input.pbrt", input)); }

// Each line is the start of a scene.
std::vector<Bytes> seeds() {
  write_source("empty.pbrt", {});
  std::vector<Bytes> all;
  std::istringstream lines{std::string(text_of(seed_file("scenes.pbrt")))};
  for (std::string line; std::getline(lines, line);) all.push_back(copy_of(line.append(kTriangle)));
  return all;
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_number};

}  // namespace ferry::fuzz
