#include "render/image/png_text.h"

#include <fmt/format.h>
#include <libdeflate.h>

namespace ferry {
namespace {

constexpr uint64_t kPngTailBytes = 1024;
constexpr size_t kPngCrcBytes = 4;

std::string big_endian(uint32_t number) {
  return {static_cast<char>(number >> 24), static_cast<char>(number >> 16),
          static_cast<char>(number >> 8), static_cast<char>(number)};
}

std::string png_chunk(std::string_view type, std::string_view data) {
  const std::string both = fmt::format("{}{}", type, data);
  return big_endian(static_cast<uint32_t>(data.size())) + both +
         big_endian(libdeflate_crc32(0, both.data(), both.size()));
}

// The last bytes before the chunk that ends every PNG, or nothing if the file lacks that chunk.
std::optional<std::string> tail_of_png(const File& file) {
  const std::string end = png_chunk("IEND", "");
  const uint64_t size = file.size();
  Bytes tail(std::min(size, kPngTailBytes));
  file.read_at(size - tail.size(), tail);
  if (!text_of(tail).ends_with(end)) return std::nullopt;
  return std::string(text_of(tail).substr(0, tail.size() - end.size()));
}

}  // namespace

void end_png_with_text(File& file, std::string_view keyword, std::string_view text) {
  if (!tail_of_png(file)) return;
  const std::string end = png_chunk("IEND", "");
  const std::string chunk = png_chunk("tEXt", fmt::format("{}{}{}", keyword, '\0', text));
  file.write_at(file.size() - end.size(), bytes_of(chunk + end));
}

std::string text_at_end_of_png(const File& file, std::string_view keyword) {
  const std::string tail = tail_of_png(file).value_or("");
  const std::string head = fmt::format("tEXt{}{}", keyword, '\0');
  const size_t at = tail.rfind(head);
  if (at == tail.npos || at + head.size() + kPngCrcBytes > tail.size()) return "";
  return tail.substr(at + head.size(), tail.size() - kPngCrcBytes - at - head.size());
}

}  // namespace ferry
