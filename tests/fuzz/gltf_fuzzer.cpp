// Any glTF or GLB file is refused, or can be baked and traced.

#include <nlohmann/json.hpp>

#include "fuzz/fuzzer.h"
#include "fuzz/json_mutation.h"
#include "fuzz/source_file.h"
#include "import/gltf/gltf_importer.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

using nlohmann::json;

void attempt(ByteView input) { bake_and_trace(import_gltf, write_source("input.gltf", input)); }

Bytes as_glb(json document) {
  document["buffers"][0].erase("uri");
  Bytes buffer = copy_of(bytes_of(std::vector<float>{-1, -1, 0, 1, -1, 0, 0, 1, 0}));
  append(buffer, Bytes{0, 1, 2, 0});
  Bytes chunks;
  for (const auto& [kind, content] :
       {std::pair("JSON", copy_of(document.dump())), std::pair("BIN", buffer)}) {
    put(chunks, static_cast<uint32_t>(content.size()));
    append(chunks, bytes_of(std::string_view(kind, 4)));
    append(chunks, content);
  }
  Bytes file = copy_of("glTF");
  put(file, std::array<uint32_t, 2>{2, static_cast<uint32_t>(12 + chunks.size())});
  append(file, chunks);
  return file;
}

std::vector<Bytes> seeds() {
  const Bytes text = seed_file("scene.gltf");
  return {text, as_glb(json::parse(text))};
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_json};

}  // namespace ferry::fuzz
