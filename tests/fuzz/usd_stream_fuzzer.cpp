// Any stream from the USD translator is refused, or can be baked and traced.
//
// A change to the stream's own bytes seldom gets past the sizes of its records. So an input may
// also be a JSON list of headers, with each array in its place as {"f32": [...]}, "u32" or "f64".

#include "base/system/file.h"
#include "fuzz/fuzzer.h"
#include "fuzz/json_mutation.h"
#include "fuzz/source_file.h"
#include "import/usd/stream.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

using nlohmann::json;

template <typename T>
void move_to_body(json& value, const char* type, Bytes& body) {
  if (!value.is_object() || !value.contains(type) || !value[type].is_array()) return;
  const size_t offset = body.size();
  for (const json& item : value[type]) {
    const double number = item.is_number() ? item.get<double>() : NAN;
    if constexpr (std::is_integral_v<T>) {
      put(body, std::abs(number) < 0x1p62 ? static_cast<T>(static_cast<int64_t>(number)) : T{});
    } else {
      put(body,
          std::abs(number) > std::numeric_limits<T>::max() ? T{INFINITY} : static_cast<T>(number));
    }
  }
  value = json::object({{"offset", offset}, {"size", body.size() - offset}});
}

void encode_fields(json& value, Bytes& body, int depth = 0) {
  constexpr int kMaxDepth = 32;
  if (depth > kMaxDepth) throw Failure("the input is nested too deeply to be encoded");
  move_to_body<float>(value, "f32", body);
  move_to_body<double>(value, "f64", body);
  move_to_body<uint32_t>(value, "u32", body);
  if (!value.is_structured()) return;
  for (json& member : value) encode_fields(member, body, depth + 1);
}

Bytes encode(ByteView input) {
  json headers = json::parse(input, nullptr, /*allow_exceptions=*/false);
  if (!headers.is_array()) return copy_of(input);
  Bytes stream;
  for (json& header : headers) {
    Bytes body;
    encode_fields(header, body);
    if (header.contains("shot")) header["shot"] = header["shot"].dump();
    const std::string text = header.dump();
    put(stream, std::array<uint64_t, 2>{text.size(), body.size()});
    append(stream, bytes_of(text));
    append(stream, body);
  }
  return stream;
}

ImportedShot import_stream(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                           const ImportOptions& /*options*/) {
  const Bytes stream = read_file(path);
  ByteView rest = stream;
  const auto read_bytes = [&](std::span<uint8_t> into) {
    const size_t count = min(into.size(), rest.size());
    std::copy_n(rest.begin(), count, into.begin());
    rest = rest.subspan(count);
    return count;
  };
  std::optional<ImportedShot> shot = usd::pour_stream(read_bytes, "input", sink.importer_memory(),
                                                      sink, warnings, [](std::string_view) {});
  if (!shot) throw Failure("the stream ends early");
  return *shot;
}

void attempt(ByteView input) {
  const std::filesystem::path path = write_source("input.records", encode(input));
  // The seed names its images from their folder.
  const std::filesystem::path before = std::filesystem::current_path();
  const auto go_back = [&](const void*) { std::filesystem::current_path(before); };
  const std::unique_ptr<const void, decltype(go_back)> guard(&before, go_back);
  std::filesystem::current_path(path.parent_path());
  bake_and_trace(import_stream, path);
}

std::vector<Bytes> seeds() {
  const Bytes text = seed_file("usd_records.json");
  return {text, encode(text)};
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_json};

}  // namespace ferry::fuzz
