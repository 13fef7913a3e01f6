#include "import/gltf/uri.h"

#include <array>
#include <charconv>
#include <sstream>

#include "base/units.h"

namespace ferry::gltf {
namespace {

constexpr std::string_view kDataScheme = "data:";
constexpr std::string_view kDataNote = "data-at:";  // Then an offset and a length in the text.
constexpr uint64_t kMaxMediaTypeBytes = 256;

constexpr uint8_t kNotBase64 = 0xff;
constexpr std::array<uint8_t, 256> kBase64Values = [] {
  constexpr std::string_view kDigits =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  std::array<uint8_t, 256> values{};
  values.fill(kNotBase64);
  for (size_t i = 0; i < kDigits.size(); ++i) values[kDigits[i]] = static_cast<uint8_t>(i);
  return values;
}();

// Each byte lies in two neighbouring digits.
void decode_base64(const ByteSource& text, uint64_t offset, std::span<uint8_t> into) {
  if (into.empty()) return;
  const uint64_t first = offset * 4 / 3;
  Bytes digits = text.read(first, (offset + into.size() - 1) * 4 / 3 + 2 - first);
  for (uint8_t& digit : digits) {
    digit = kBase64Values[digit];
    if (digit == kNotBase64) throw BadInput("{}: is not sound base64", text.name());
  }
  for (uint8_t& byte : into) {
    const uint8_t* pair = &digits[offset * 4 / 3 - first];
    byte = static_cast<uint8_t>((pair[0] << 6 | pair[1]) >> (4 - offset % 3 * 2));
    ++offset;
  }
}

ByteSource data_of(const ByteSource& uri) {
  constexpr std::string_view kMarker = ";base64,";
  const Bytes head = uri.read(0, min(uri.size(), kMaxMediaTypeBytes));
  const size_t marker = text_of(head).find(kMarker);
  if (marker == std::string_view::npos) throw BadInput("{}: is not base64", uri.name());
  const uint64_t start = marker + kMarker.size();
  const Bytes tail = uri.read(uri.size() - 2, 2);
  const uint64_t padding = tail[1] != '=' ? 0 : tail[0] != '=' ? 1 : 2;
  const ByteSource text = uri.slice(start, uri.size() - start - padding, uri.name());
  return ByteSource::of_reader(std::bind_front(decode_base64, text), text.size() * 3 / 4,
                               uri.name());
}

// A percent sign that starts no escape stands for itself, as some exporters escape nothing.
std::string percent_decoded(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool escape = text[0] == '%' && text.size() >= 3 &&
                        std::from_chars(&text[1], text.data() + 3, byte, 16).ptr == text.data() + 3;
    decoded += escape ? static_cast<char>(byte) : text[0];
    text.remove_prefix(escape ? 3 : 1);
  }
  return decoded;
}

// Copies JSON text, a byte at a time, but for its data URIs.
class DataSkipper {
 public:
  explicit DataSkipper(const ByteSource& source) : source_(source) {}

  std::string& text() { return text_; }

  void add(char byte) {
    const uint64_t position = position_++;
    if (skipping_) {
      if (byte != '"' && byte != '\\') return;
      skipping_ = false;
      // With escapes in it, a URI cannot be read by range, and is kept after all.
      const uint64_t length = position - string_start_;
      text_.resize(text_.size() - kDataScheme.size());
      text_ += byte == '"' ? fmt::format("{}{} {}", kDataNote, string_start_, length)
                           : std::string(text_of(source_.read(string_start_, length)));
    }
    text_ += byte;
    if (byte == '"' && !escaped_) {
      in_string_ = !in_string_;
      string_start_ = position_;
    }
    escaped_ = byte == '\\' && !escaped_;
    skipping_ = in_string_ && position_ - string_start_ == kDataScheme.size() &&
                text_.ends_with(kDataScheme);
  }

 private:
  const ByteSource& source_;
  std::string text_;
  uint64_t position_ = 0;
  uint64_t string_start_ = 0;
  bool in_string_ = false;
  bool escaped_ = false;
  bool skipping_ = false;
};

}  // namespace

UriResolver::UriResolver(const ByteSource& json_text, std::filesystem::path folder)
    : json_text_(json_text.held_open()), folder_(std::move(folder)) {}

std::string UriResolver::text_without_data(uint64_t max_bytes) const {
  constexpr uint64_t kBlockBytes = 64 * kKilobyte;
  DataSkipper skipper(json_text_);
  for (uint64_t offset = 0; offset < json_text_.size(); offset += kBlockBytes) {
    const Bytes block = json_text_.read(offset, min(kBlockBytes, json_text_.size() - offset));
    for (const char byte : text_of(block)) skipper.add(byte);
    if (skipper.text().size() > max_bytes) {
      throw BadInput(
          "{}: has more than {} of JSON, which is the most that Ferry can hold with this --memory",
          json_text_.name(), format_size(max_bytes));
    }
  }
  return std::move(skipper.text());
}

ByteSource UriResolver::resolve(const Json& uri) const {
  const std::string& text = uri.text();
  if (text.starts_with(kDataNote)) {
    uint64_t offset = 0;
    uint64_t length = 0;
    std::istringstream(text.substr(kDataNote.size())) >> offset >> length;
    return data_of(json_text_.slice(offset, length, uri.place()));
  }
  if (text.starts_with(kDataScheme)) {
    return data_of(ByteSource::of_memory({text.begin(), text.end()}, uri.place()));
  }
  if (text.find("://") != std::string::npos) uri.fail("Ferry reads only local files: {}", text);
  try {
    return ByteSource::of_file(folder_ / percent_decoded(text));
  } catch (const BadInput& error) {
    uri.fail("{}", error.what());
  }
}

bool UriResolver::is_missing(const Json& uri) const {
  if (file_name(uri).empty() || uri.text().find("://") != std::string::npos) return false;
  return !file_or_set_exists(folder_ / percent_decoded(uri.text()));
}

std::map<UdimNumber, ByteSource> UriResolver::resolve_set(const Json& uri) const {
  try {
    std::map<UdimNumber, ByteSource> files;
    for (const auto& [number, path] : find_udim_tiles(folder_ / percent_decoded(uri.text())))
      files.emplace(number, ByteSource::of_file(path));
    return files;
  } catch (const BadInput& error) {
    uri.fail("{}", error.what());
  }
}

std::string UriResolver::file_name(const Json& uri) {
  if (!uri || uri.text().starts_with(kDataNote) || uri.text().starts_with(kDataScheme)) return "";
  return std::filesystem::path(percent_decoded(uri.text())).filename();
}

}  // namespace ferry::gltf
