#include "import/usd/records.h"

#include "base/units.h"

namespace ferry::usd {

std::optional<Record> Record::read(const ReadBytes& read_bytes, uint64_t limit,
                                   const std::string& file) {
  std::array<uint64_t, 2> sizes{};
  if (read_bytes({reinterpret_cast<uint8_t*>(sizes.data()), sizeof sizes}) < sizeof sizes)
    return std::nullopt;
  const auto [header_size, body_size] = sizes;
  const auto require_room = [limit](uint64_t size, const std::string& place) {
    if (size <= limit) return;
    throw BadInput("{}: needs {} of memory, and --memory leaves {} for it", place,
                   format_size(size), format_size(limit));
  };

  require_room(header_size, file);
  Bytes text(header_size);
  if (read_bytes(text) < text.size()) return std::nullopt;
  Record record;
  record.header_ = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!record.header_.is_object()) throw BadInput("{}: a record has no valid header", file);
  const Json prim = Json(record.header_, file)["place"];
  record.place_ = prim ? fmt::format("{}: {}", file, prim.text()) : file;

  require_room(body_size, record.place_);
  record.body_.resize(body_size);
  if (read_bytes(record.body_) < body_size) return std::nullopt;
  record.size_ = header_size + body_size;
  return record;
}

ByteView Record::bytes_of_array(const Json& field, size_t item_size) const {
  if (!field) return {};
  const uint64_t offset = field["offset"].integer();
  const uint64_t size = field["size"].integer();
  if (offset + size > body_.size()) field.fail("is not within the record");
  if (size % item_size != 0) field.fail("has items of the wrong size");
  return ByteView(body_).subspan(offset, size);
}

}  // namespace ferry::usd
