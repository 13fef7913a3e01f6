#include "import/gltf/document.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/units.h"
#include "import/gltf/meshopt.h"

namespace ferry::gltf {
namespace {

constexpr uint64_t kMaxJsonBytes = 512 * kMegabyte;

// What the library allocates for the tree of this text. That goes by its tokens, whose lengths vary
// a great deal.
uint64_t memory_of_tree(std::string_view text) {
  uint64_t bytes = 0;
  bool is_in_string = false;
  for (size_t i = 0; i < text.size(); ++i) {
    if (is_in_string) {
      is_in_string = text[i] != '"';
      if (text[i] == '\\') ++i;
      ++bytes;
      continue;
    }
    switch (text[i]) {
      case '"': is_in_string = true; [[fallthrough]];
      case ':': bytes += 48; break;
      case '{':
      case '[': bytes += 64; break;
      case ',': bytes += 24; break;
      default: break;
    }
  }
  return bytes;
}

constexpr uint32_t kGlbMagic = 0x46546c67;     // "glTF"
constexpr uint32_t kJsonChunk = 0x4e4f534a;    // "JSON"
constexpr uint32_t kBinaryChunk = 0x004e4942;  // "BIN"

uint32_t word_at(const ByteSource& file, uint64_t offset) {
  std::array<uint8_t, 4> bytes{};
  file.read_at(offset, bytes);
  return std::bit_cast<uint32_t>(bytes);
}

}  // namespace

Document::Chunks Document::split(const ByteSource& file) {
  if (file.size() < 4 || word_at(file, 0) != kGlbMagic) return {file};
  if (const uint32_t version = word_at(file, 4); version != 2) {
    throw BadInput("{}: is GLB version {}, and Ferry reads version 2", file.name(), version);
  }
  const ByteSource glb = file.slice(0, word_at(file, 8), file.name());
  if (word_at(glb, 16) != kJsonChunk) throw BadInput("{}: has no JSON chunk first", file.name());
  Chunks chunks{glb.slice(20, word_at(glb, 12), file.name())};
  const uint64_t second = 20 + chunks.json.size();
  if (glb.contains(second, 8) && word_at(glb, second + 4) == kBinaryChunk) {
    chunks.binary = glb.slice(second + 8, word_at(glb, second), file.name());
  }
  return chunks;
}

Document::Document(const std::filesystem::path& path, DecodedStore& decoded)
    : Document(path, split(ByteSource::of_file(path)), decoded) {}

Document::Document(const std::filesystem::path& path, const Chunks& chunks, DecodedStore& decoded)
    : decoded_(decoded), uris_(chunks.json, path.parent_path()) {
  const std::string text = uris_.text_without_data(min(kMaxJsonBytes, decoded.memory()));
  memory_ = memory_of_tree(text);
  // The text may use the third that is kept for the bake's tables, since it is freed before them.
  if (const uint64_t needed = max(memory_, (memory_ + text.size()) * 2 / 3);
      needed > decoded.memory()) {
    throw BadInput("{}: its JSON takes about {}, and --memory leaves {}", path.string(),
                   format_size(needed), format_size(decoded.memory()));
  }
  try {
    tree_ = std::make_shared<nlohmann::json>(nlohmann::json::parse(text));
  } catch (const nlohmann::json::exception& error) {
    throw BadInput("{}: is not sound JSON: {:.300}", path.string(), error.what());
  }
  root_.emplace(*tree_, path.string(), Json::Null::kIsWrong);

  const Json version = (*this)["asset"]["version"];
  if (!version.text().starts_with("2.")) version.fail("Ferry reads glTF 2, not {}", version.text());
  find_buffers(chunks.binary);
  stamp_ = chunks.json.stamp();
  for (const std::optional<ByteSource>& buffer : buffers_) {
    // A buffer that has no stamp is a data URI, within the file itself.
    if (buffer && buffer->stamp()) stamp_ = stamp_.with(buffer->stamp());
  }
}

bool Document::has_place_for(const std::string& pointer) const {
  try {
    const nlohmann::json::json_pointer place(pointer);
    return tree_->contains(place) || tree_->at(place.parent_pointer()).is_object();
  } catch (const nlohmann::json::exception&) {
    return false;
  }
}

void Document::replace(const std::string& pointer, const std::vector<double>& numbers) {
  if (!has_place_for(pointer)) (*this)["animations"].fail("{} is within another value", pointer);
  (*tree_)[nlohmann::json::json_pointer(pointer)] =
      numbers.size() == 1 ? nlohmann::json(numbers[0]) : nlohmann::json(numbers);
  stamp_ = stamp_.with(hash_bytes(bytes_of(numbers), hash_text(pointer)));
}

void Document::find_buffers(const std::optional<ByteSource>& binary_chunk) {
  for (const Json& buffer : (*this)["buffers"].elements()) {
    std::optional<ByteSource> bytes = buffers_.empty() ? binary_chunk : std::nullopt;
    if (buffer["uri"]) bytes = uris_.resolve(buffer["uri"]);
    if (bytes) {
      const uint64_t length = buffer["byteLength"].integer();
      if (bytes->size() < length) {
        buffer.fail("{} is cut short: it has {} bytes of {}", bytes->name(), bytes->size(), length);
      }
      bytes = bytes->slice(0, length, bytes->name());
      buffer_bytes_ += length;
    }
    buffers_.push_back(std::move(bytes));
  }
}

ByteSource Document::stored_bytes(const Json& range) const {
  const auto& buffer = buffers_[range["buffer"].index_into((*this)["buffers"])];
  if (!buffer) range["buffer"].fail("that buffer has no data");
  const uint64_t offset = range["byteOffset"].integer_or(0);
  const uint64_t length = range["byteLength"].integer();
  if (!buffer->contains(offset, length)) {
    range.fail("{} bytes from byte {} are out of range: its buffer has {}", length, offset,
               buffer->size());
  }
  return buffer->slice(offset, length, range.place());
}

ByteSource Document::bytes_of_view(const Json& buffer_view) const {
  Json compressed = buffer_view.extension("EXT_meshopt_compression");
  if (!compressed) compressed = buffer_view.extension("KHR_meshopt_compression");
  const bool has_plain_copy =
      buffers_[buffer_view["buffer"].index_into((*this)["buffers"])].has_value();
  if (!compressed || has_plain_copy) return stored_bytes(buffer_view);
  const std::lock_guard lock(mutex_);
  const auto known = decoded_views_.find(buffer_view.place());
  if (known != decoded_views_.end()) return known->second;
  const ByteSource decoded = decode_meshopt(compressed, stored_bytes(compressed), decoded_);
  decoded_views_.emplace(buffer_view.place(), decoded);
  return decoded;
}

ByteSource Document::bytes_of_image(const Json& image) const {
  if (image["uri"]) return uris_.resolve(image["uri"]);
  const ByteSource view = bytes_of_view(image["bufferView"].element_of((*this)["bufferViews"]));
  return view.slice(0, view.size(), image.place());
}

}  // namespace ferry::gltf
